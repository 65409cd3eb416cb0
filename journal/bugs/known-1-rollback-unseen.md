# A rollback that goes unseen gives numbers out again

**Found by** a model testing lost histories, from a caveat in the manual. It gave 24 of 24 cursors out twice in each of two ways.

## A marker from a backup (fixed)

One replica of three got back a moment-old backup and its marker, while the other holder of an event was down.

**Cause.** The marker named its own inode, which a file that is written over keeps.

**Fix.** It also names its own change time. Every write moves that, and no tool can put it back. The replica sets the marker through a mapping, which does not move it. A marker that was written over now counts as a reboot, so the region waits for the other holder.

**Cost.** `chown` or `chmod` on the marker of a stopped replica counts as a reboot too, and so does upgrading again after going back to the last release. A store to a mapped file that has been emptied ends the process, as a model attacking this fix saw, so its size is checked first.

**Test.** `CopiesTest.norDoesOneThatABackupWasWrittenOver`.

## A machine reverted with its memory (no fix is possible)

Take three replicas, with C down. A is snapshotted, A and B commit an event, B stops, A is reverted, and C returns. Now take a run with no event: B stops just after the snapshot, and C returns. Every byte that A and C can read is the same in both, unless a clock outside the snapshot shows the gap, which Lantern already checks. In the second run they must go on, since any minority may be down. So they go on in the first.

## Most data volumes go back to block snapshots (fixed)

**Cause.** Only the marker lay outside the volume, and a reboot clears it.

**Fix.** The [odometer](../an-epoch-at-every-recovery.md#evidence-that-does-not-go-back), on the system disk, says how far each lane had come. A log that is short of it is suspect, so the home changes its epoch before it acknowledges anything. At first it [missed three cases](odometer-misses.md).

**Cost.** A thread, a small write after each sync of the log, an fsync every 10 s, and a file for each folder that stays when the folder is deleted.

**Test.** `OdometerTest`, and `RollbackTest.noCursorIsGivenTwiceAfterEveryDataVolumeGoesBackToASnapshot`.

## Whole machines go back, and a gateway runs on (fixed)

**Cause.** The gateway's position showed the rollback, and nobody asked.

**Fix.** A home replica disputes the epoch with it. On real processes all 24 lost cursors were reset 0.6 s after the home was ready. As with a region that answers late, numbers can be given out again until then, and those cursors are reset too.

**Cost.** A gateway's key can now end an epoch. It could already reset any topic.

**Test.** `RollbackTest.aGatewayThatIsAheadOfSuchAHomeEndsItsEpoch`, and the one after it.

## Whole machines go back, and only clients outlive them (fixed)

**Cause.** Nothing that a client held could prove a loss, and a claim with no proof would have let any reader reset a home.

**Fix.** [Seals](../seals.md). They also show a machine that was reverted with its memory, and a data volume whose rollback guard stopped at the snapshot.

**Test.** `SealTest`, the simulator's `rollbacks` worlds, and `clients/test/seals.test.ts` on real processes.

## Whole machines go back, and nothing outlives them (no fix is possible)

To the home this is a power cut at the moment of the snapshots. An epoch at every recovery [was tried](../an-epoch-at-every-recovery.md). Any scheme either leaves this case or resets every viewer after every power cut. The same holds for the time until the first witness returns. The manual lists it under what is left to the user.

**Test.** `RollbackTest.withNoWitnessACursorIsGivenTwiceAfterEveryDiskGoesBackToABlockSnapshot` and `RollbackGuardTest.butNotOneWhoseRollbackGuardStoppedAtTheSnapshot` assert that behaviour.

**After 0.6.0.** Calling this a caveat, and having its test assert the fault, was wrong. It is a known issue again. Its test asserts the promise, has a new name, and is marked `known-1-rollback-unseen`.
