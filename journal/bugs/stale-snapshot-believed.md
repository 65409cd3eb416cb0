# A cached snapshot of a lost history is believed

**Found by** a model attacking the fixes to the clients. It is what [an earlier fix](follow-ignores-other-epochs-cursor.md) left, for backends with no outbox.

**How it showed.** A home lost its disk with a topic at 3, and got three new events. A cache still served `{seq: 3, cursor: 'old-3'}`. An open page loaded that, and stayed `live` and wrong after the cache had expired.

**Cause.** A snapshot of another epoch was doubted only if it was behind the topic, since a quiet board keeps its old cursor.

**Fix.** A page that has seen an event of this epoch, or the topic move on from a reset, knows that the board is not quiet. It loads until the snapshot's cursor is of this epoch. On real processes it said `catching_up` while the cache lasted, and was then `live` and right.

**Tests.** "but not once the page has seen an event of this epoch" in `follow.test.ts`. An earlier test there required `live` for a backend that keeps its highest receipt in place of its last. Its answers are those of a stale cache, so it now requires that only of a number with no cursor.

**Cost.** After a lost history, such a backend's open pages say `catching_up` and keep loading until the topic passes that number.

## A page that opens after the new events

The topic is at 5 in a new epoch, and `load` returns `{seq: 5, cursor: 'old-5'}`. In one application nobody has edited since, and that is the board. In another the topic went back and has had new edits, which a cache hides. No client can tell the two apart, but a replica can.

**Fix.** `subscribed` and `reset` say `edited_in_epoch`, and `follow` then refuses a cursor of another epoch. The field is only ever true or absent, so a process of 0.5.0 leaves a page as it was.

| How a replica could know | |
|---|---|
| Read the last event's entry | It is gone after `retention`, and a cache may last longer |
| Put the epoch into the head's spare bits | A new format, in files and in copies to 0.5.0 |
| The leader writes a mark into the batch | It travels with the log for free. But it costs a lookup for each publish, and a leader cannot tell a new epoch from an upgrade |
| Mark every edit in the table of heads | It doubles the table of every cluster |
| Mark where each epoch starts, and mark edits only in an epoch that inherited events | Chosen. A lane in its first epoch has one more entry, and no work for an event |

An earlier guess here was that this needs a new format on disk. The marks are heads under derived digests, so checkpoints, files and copies hold them as they are. Runs do not, so a restart in an epoch that inherited events applies the log again from its checkpoint. A gateway gets the flag with a topic's head, as a trailing field.

**Cost.** 23 bytes in most `subscribed` frames. After an epoch has changed with events kept, each edited topic has a second entry in the table, and a restart reads more of the log. That restart was not timed.

**Tests.** `stale-snapshots.test.ts` on a real replica and gateway; `EpochMarksTest`; `EditedInEpochTest`, with two mutants. Every simulated viewer checks that the flag is never claimed falsely.

## Left to the user

With no `cursor`, a stale `{seq: 5}` is the very answer that a fresh one is. No fix is possible, and a test in `follow.test.ts` asserts it.

## Still open

A cache may outlive two changes of epoch, with the edit between them. Naming the epoch of the last event would show that if the snapshot is level with the topic, and was not built. If the snapshot is ahead, it looks like a right one whose last events were lost.

This case was first listed as left to the user. It has a fix left to try, so it is a known issue again, with a marked test in `stale-snapshots.test.ts`.
