# A foreign publish left a board's pages wrong

**Found by** a model testing pages and the outbox.

**How it showed.** After one ordinary publish to a board's topic, its pages were `live` and wrong until its next edit.

**Cause.** A page cannot tell an event that the database wrote from one that it did not, and the relay met a topic's number only when it had a row for it.

**Fix.** [The outbox owns its boards' topics](../topic-owners.md), and Lantern refuses the publish.

**Tests.** `outbox-owners.test.ts`, `OwnersTest`, and the simulator's rule that a topic with an owner takes only that writer's events.

**What is left.** A topic has no owner until a relay has sent its board's first row, or has claimed it after an upgrade or a lost history. A stranger's event in that time is found by the claim, which resets the board.

## The first fix, in 0.5.0

[A sweep](../outbox-last-resorts.md) compared every board with its topic, and reset one that was behind.

The sweep knew only the boards that exist. So a page whose snapshot is at 0 takes no event on trust, and loads again.

**Cost.** Each relay makes up to 1,000 refused publishes a second for each home. Two databases that hold the same board [each reset it once](sweeps-reset-each-other.md). A page that is open before its board is made [loads again until a snapshot has the board](new-board-waits.md).

The page was wrong until the sweep came round: 5 s, and 1 s for each 1,000 boards.

The page cannot tell sooner from what it gets today. An event's frame has a topic, a number and data. A stranger's event takes the board's next number, and may have any data, so its frame can be the very one that the relay would have sent. Only these could tell the two apart:

| Evidence | Why it is not used |
|---|---|
| A mark in the data, or in how it is spelt | Data arrives byte for byte, and whitespace is dropped |
| A mark beside the data, or a claim on the topic | It would end the bug. It needs a field in the protocol, the log and the gateways' frames, all of which a replica of 0.4.0 would lose |
| A second topic for each board, on which the relay vouches for each number | It would end the bug with no change to the server. It doubles the relay's publishes and a page's topics, so a client with over 500 boards would pass its limit. Every viewer's `HOME/_outbox/*` would show it other boards' numbers |
| A snapshot | That is a load by every viewer for every event |
| A list or filter of sent events, in the heartbeat | It takes 5 s too, so it helps only where there are many boards. There it grows with the home's edits, and goes to every viewer |

The claim was built once the protocol could change.
