# A block snapshot brought a dead epoch back

**Found by** a model testing lost histories. A home of one was started empty, and later went back to a snapshot from before. It went on in the old epoch although Sydney held the new one, and gave 24 of 24 cursors out again.

**Cause.** A witness counted only if its log was longer, or differed in the last moments. Its epoch was never compared.

**Fix.** A witness counts if it is in an epoch that the home's [lineage](../ranking-histories.md) does not know. If such a region is heard only later, the leader ends an epoch that a recovery has kept.

**Test.** `OtherHistoryTest.aSnapshotDoesNotBringADeadEpochBack` and `norDoesItLastIfTheWitnessComesLate`.

**Cost.** Epochs have no order. So a region that still holds a wholly lost history, when the home next recovers from a power cut, costs one needless epoch.
