# A rollback that goes unseen gives numbers out again (partly open)

**Found by** a model testing lost histories, from a caveat in the manual. It gave 24 of 24 cursors out twice in each of two ways.

## A marker from a backup (fixed)

One replica of three got back a moment-old backup and its marker, while the other holder of an event was down.

**Cause.** The marker named its own inode, which a file that is written over keeps.

**Fix.** It also names its own change time. Every write moves that, and no tool can put it back. The replica sets the marker through a mapping, which does not move it. A marker that was written over now counts as a reboot, so the region waits for the other holder.

**Cost.** `chown` or `chmod` on the marker of a stopped replica counts as a reboot too, and so does upgrading again after going back to the last release. A store to a mapped file that has been emptied ends the process, as a model attacking this fix saw, so its size is checked first.

**Test.** `CopiesTest.norDoesOneThatABackupWasWrittenOver`.

## A machine reverted with its memory (no fix is possible)

Take three replicas, with C down. A is snapshotted, A and B commit an event, B stops, A is reverted, and C returns. Now take a run with no event: B stops just after the snapshot, and C returns. Every byte that A and C can read is the same in both, unless a clock outside the snapshot shows the gap, which Lantern already checks. In the second run they must go on, since any minority may be down. So they go on in the first.

## Most disks go back to block snapshots (open)

To the home this is a power cut at the moment of the snapshots, by the same argument. If no other region has the later entries, only clients' cursors show them. So cursors given after any recovery would have to differ from those before it, while a power cut still resets nobody.

The design for that is to start an epoch at every recovery, and honour an older epoch's cursor up to the topic's head at that moment. It was worked through against the code and not built:

- **Clients in use cannot change epoch without a reset.** An `event` frame has no epoch, and the released JavaScript client drops a connection whose `subscribed` names another epoch than it asked for. A viewer that stays connected through the power cut, or resumes after it, can only be reset or left with the old name. With the old name, its next cursor is past the head at the recovery, and looks just like a lost one.
- **The head at the recovery must be kept for each topic, for ever,** since a cursor on a quiet topic never ages. The log gives it only for `retention`. That is a new field in every heads file and snapshot, which replicas of the last release would drop during an upgrade.

So it takes a new frame, new clients and a new disk format. Without them it turns every power cut of a majority into a reset of young cursors, which breaks promise 3 in a far commoner fault.

**Test.** `RollbackTest.noCursorIsGivenTwiceAfterEveryDiskGoesBackToABlockSnapshot`, marked as a known bug.
