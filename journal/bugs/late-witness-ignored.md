# A region that returned after the hold could not contradict a rollback

**Found by** a model testing lost histories. A home went back to block snapshots while Sydney was cut off, and later trimmed past Sydney's position. Sydney then took a snapshot in the same epoch, and 24 of 24 subscriptions skipped an event in silence.

**Cause.** A trimmed position of the same epoch was taken for one that was merely behind, by the sender and by the leader that judges disputes.

**Fix.** The [lineage](../ranking-histories.md) in a snapshot's configuration says where each recovery began. A puller whose copy has parted from it refuses the snapshot and disputes the epoch, and the leader upholds a dispute about a trimmed position.

**Test.** `OtherHistoryTest.aRegionThatReturnsAfterTheHoldStillShowsARollback`.

**Cost.** That region waits for the new epoch. A rollback that the last release recovered from left no landmark, and is still not seen. Nor is one whose only witness is a replica that copies from its neighbours.
