# One replica with a dead epoch kept its neighbours from becoming ready

**Found by** a model testing lost histories. In a cut-off region, a replica came back with a longer log of a dead epoch. A healthy neighbour that restarted stayed unready until the cut healed.

**Cause.** Any longer log counted as ahead until its holder had been asked and had sent nothing. But a replica asks only the puller.

**Fix.** A replica measures itself only against neighbours in the puller's epoch.

**Test.** `RollbackTest.aNeighbourWithADeadEpochKeepsNobodyFromBeingReady`.

**Cost.** None measured. The stale replica itself was [a bug of its own](gateway-stays-with-stale-replica.md).
