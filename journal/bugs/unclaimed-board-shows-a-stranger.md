# A live page shows a stranger's event on a board that has no owner yet (open)

It is what [the fix for foreign publishes](known-foreign-publish.md) left.

**Cause.** A topic has no owner until a relay has sent a row for it or claimed it, as after an upgrade from 0.5.0 or a lost history. Lantern then takes anyone's event, and its frame is the very one that the relay would have sent. The claim later finds it, and resets the board.

**Fixes that were weighed,** by reading. None was built.

| Fix | Why not |
|---|---|
| Heartbeats keep pages from `live` until a pass of claims has ended | A relay of 0.5.0 leaves a board unowned after that pass, as the test does. Every page would also wait for the last board's claim |
| A page doubts an event with no checksum | The manual lets events go without one, and such a page would load for each edit |
| A replica says that a topic has no owner, and the page loads for each event on it | It would end the bug. It needs a field in the frames of clients and gateways, and word of each change of owner. A replica of 0.6.0 would not send it |

**Weighed again, once 0.5.0 was no longer supported.** This too is by reading. A new generation already closes most of the gap. Its pages load again for any event on a board that is below its number, and a board gets above it only by a row, which claims the topic. That covers a first relay on older boards, a restored database, and a new epoch in the heartbeats' lane. Two cases are left:

- A board that 0.5.0 last edited, until the first pass of a later relay reaches it.
- A lane that loses its history alone, and its owners with it.

| Rule | Why it does not end the second case |
|---|---|
| No page is `live` until a pass has ended for these epochs | A relay learns of a lane's epoch from a probe, up to 5 s later, and pages from the next heartbeat. They have loaded again and are `live` before that. It would also keep a million boards `lagging` for 17 minutes |
| A new epoch in any lane starts a generation | The same delay. It would shorten the gap from a whole pass to about 10 s, for a reload of all the home's pages. This is the cheapest step, if the gap matters |
| A page's load claims its board | A page may only subscribe. The claim would have to go through the database and a relay, so each load would be a write, and could not use a standby or a cache |

So only the replica can know in time, as in the last row of the first table.

**Test,** marked: the first in `clients/test/outbox-claims.test.ts`.
