# A stale replica and its gateways stayed in a dead epoch

**Found by** a model attacking [dated epochs](../dated-epochs.md), on real processes. A restored home was out of reach. A replica that had missed the restore came back beside two neighbours in the new epoch. It was ready in the old one, so a client that moved to it was reset into the lost history. Its gateway stayed with it.

**Cause.** Only the home can prove a copy dead, and readiness compared nothing but positions.

**Fix.** While it does not hear the home, a replica is not ready if most of a lane's keepers that it hears, itself counted, are in an epoch with a later date. Nor may slices of that lane be taken from it, so its gateways move. It keeps its copy, since dates may be wrong. An undated epoch counts as earlier.

**Cost.** That replica takes no clients for any home until it hears this one. Viewers that it has stay, and are told their lag. If half or more of the keepers are stale, they go on as before.

**Wrong guess.** The first test restored a backup that had lost nothing. The stale copy was then a start of the new history, and simply caught up.

After a restore, [a stale replica now takes the new epoch from a neighbour](unranked-epoch-resets-twice.md). So this rule matters after a rebuild, and its tests rebuild the home.

**Test.** `RollbackTest.aReplicaWithADeadEpochTakesNoClientsThoughTheHomeIsUnheard`, and the one after it.
