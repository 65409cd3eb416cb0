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

With no `cursor`, a stale `{seq: 5}` is the very answer that a fresh one is. No page can tell them apart by one load. It is still open, with a marked test in `follow-known-bugs.test.ts`.

## A cache that outlives two epochs

With the edit between two changes of epoch, `edited_in_epoch` was absent, and the page believed the snapshot. It was also absent wherever 0.5.0 had applied the edit. The flag was evidence against a snapshot, so each gap in it was a wrong answer.

**Fix.** The burden of proof is turned round. `quiet_since` replaces the flag, which was never released. It names the epoch after which the topic has had no event. `follow` believes a cursor of another epoch only if it is of that one, or if the topic is empty. The page's own memory of edits is gone, and so are the 23 bytes.

A topic's mark already held the position at which its epoch starts. Two more marks for each ended epoch give its name. One says how far edits were marked, so that a spell under 0.5.0 voids the claim for that epoch.

| Other rules | |
|---|---|
| Never believe another epoch | Every quiet board would stay `catching_up` after each restore |
| Compare the epochs' dates | It rests on clocks, which a restored machine may have wrong |
| List every epoch since the last edit | It would spare the second case below, for a list in each frame and gateway |

**Cost.** Two kinds of right snapshot now have no proof. Their pages show them, but say `catching_up` and load again until the next edit. One is of a board last edited before an epoch in which 0.5.0 ran. The other is of a board whose only edits in an epoch were all lost by a second restore.

**Tests.** The marked test in `stale-snapshots.test.ts` passes. `follow.test.ts` has a level snapshot and one that is ahead. Every simulated viewer checks each claim, and `EditedInEpochTest` has a third mutant.

**A slip.** A gateway's head at first left the new field out when it had no value. `UpgradeTest` then had a later release's field read in its place, and the viewers' check caught the false claim.

**Not the same kind.** A page that witnesses a rollback says `live` until its seal has been judged. No snapshot is involved. To wait for the verdict would keep pages from `live` whenever a desk is slow or full.

## With no cursor, on a client that saw the loss

**Fix.** One load cannot tell a stale `{seq: 5}` from a fresh one, but a later load can. A client now notes when any of its boards meets a new epoch. For the next hour, its boards whose snapshots are bare numbers load again: after 30 s, 2 minutes, and then every 8 to 11. The marked test passes.

**What is left.** Such a page is `live` and wrong until the first look after its cache has expired. A client that opened after the loss has no reason to look at all, and has a marked test of its own. To look again on every page would cost every application with bare numbers those loads, for ever.

**Cost.** About eight more loads for each such page, after each new epoch.
