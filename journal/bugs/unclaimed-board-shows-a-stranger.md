# A live page shows a stranger's event on a board that has no owner yet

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

## A search for something smaller

Two readers held that this is a bug, and no condition of the fault model. They are right, so it is a known issue again, and condition 5 no longer excuses it. These ideas were then weighed against the code. None was built or run.

| Idea | Why not |
|---|---|
| Send a fact that is already stored with the event | The log does not hold an event's writer. The leader checks it and drops it. The `key` is stored, but a stranger may give any key |
| The relay marks each event's data, and its heartbeat says that it does | Data reaches subscribers, feeds and history byte for byte, and need not be an object. A mark would change what today's programs get. A publisher that repeats an event's data would repeat the mark too |
| Each heartbeat lists the lanes' epochs in which its generation began. A page in any other epoch loads for each event, and the relay starts a generation | It needs no change to the server, and the relay's delay does no harm, since the page waits for proof. But each topic has its own name for an epoch (`Epoch.renamedFor`), so the page would need the server's hash, and cursors would no longer be opaque. No row could be sent before its lane had been probed. And it leaves the first case |
| A page subscribes to the owner's record, which is stored as a topic is | Gateways would carry it with no new message. But it doubles a page's topics, against its token's limit. And an event stream of 0.7.0 is refused whole for a name that it does not know |
| `subscribed` says only whether the topic has an owner | It leaves a gap. A claim stores no event, and the reset for a stranger's event follows later. A page that opens in between finds an owner, and replays that event |

## The fix as it was designed

It needs less than word of each change of owner. A topic loses its owner only by a reset or a new epoch, and after either a page subscribes again. So an answer that was true at `subscribed` stays safe.

1. When a topic gets an owner, the leader also stores the topic's last number, in a second derived record beside `Topic.ownerRecord`. That number only rises, so it needs no new disk format. An owner with no such record counts from 0.
2. A `subscribe` may ask for `owned_after`, and so may an event stream. `subscribed` then gives that number, or `null` if the topic has no owner. Nobody else pays for the lookup, or gets other bytes.
3. `follow` asks once a snapshot has a `generation`. If the answer is `null`, or above its snapshot's `seq` and its fence, it takes the path that it has for a board below its fence (`needsSnapshot`). It loads again for an event, and does not show it. With no answer, as from 0.7.0, it does as today.
4. A gateway keeps the number with the topic's head. While that is `null`, it asks its replica again for each such `subscribe`, since a claim sends it nothing. Otherwise its pages would load for every edit of a board that has since been claimed.

**Why it waited.** It changes the leader's batches, the index's reads from disk, the gateways' messages, both transports, and the client's shared subscriptions. Step 1 changes the bytes of every claim, and so the simulated runs that have owners. Step 4 is a new request between processes, which must be safe beside 0.7.0. Under an hour was left for changes to the server, which is too little to build that and test it in a mixed cluster. The bug needs both a lost history and a second publisher whose token covers the boards.

## The fix as it was built

Steps 2 and 3 are as designed. Steps 1 and 4 came out smaller.

- The second record is written only if the claim found events and was no reset. So a new board costs no more bytes or memory than before.
- A gateway needs no new message. Each record has a head as a topic does, so the gateway watches it, and a replica of 0.8.0 can serve that.
- A wrong guess: one fixed digest for the second record would do. A gateway takes a new head ahead of the slices that wait, so it could have paired a new owner with that record's old head of 0. The digest therefore depends on the owner's number, and nobody asks for it before the claim.
- One batch can free a topic, take a stranger's event and give it back. That now counts as a change of owner.
- The client asks once. A number holds until a reset, so a storm of reconnecting pages asks for nothing.
- A page that meets such an event sets a landmark, as for any topic that is ahead of its board. So it is `live` on its snapshot after about 15 s, even if no claim comes.

**Cost.** Each load of a board fetches two more heads, one after the other. On a gateway that is one more round trip to its replica. A board that has no owner loads again for its next edit.

**Left.** A replica of 0.8.0 gives no answer, and the page then trusts every event, as before. A claim that such a leader made counts from 0. A feed shows every topic under its prefix, whoever wrote it, and `useFeed` asks for no owner.

**Tests.** `OwnersTest`, on replicas and a gateway, with two mutants. `heartbeat.test.ts` has the client's rules. `outbox-claims.test.ts` plays a real page on both transports, on a board with no owner. No test plays a page through the loss of a lane.
