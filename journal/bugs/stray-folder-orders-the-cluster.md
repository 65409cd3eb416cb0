# One folder from a drill gave the cluster that drill's orders

**Found by** a model that was testing [the stamped orders](tied-counts-hide-an-order.md) just after they were built, on real processes.

**How it showed.** A drill on copied folders rehearsed another list, or a shorter `retention`. One real replica was later started on its drill folder. Within seconds every replica had carried out the drill's order.

**Cause.** The new rule believed any record with a higher stamp. A stamp is tied to no history.

**Fix.** A copied folder drops its stamps, and takes a neighbour's record. Any other folder counts only once its home has taken it in. A learnt order widens no list that the replica's own file does not. [What is in force](../../design/settings.md) has the rules.

**A wrong guess.** Waiting for the home was first thought to be enough. But a copy starts over by itself beside a majority, so it was taken in within two seconds, with its record intact.

**What remains.** A stray that is no copy, and is the only replica of its region, is its own home. Its orders still spread.

**Test.** `PendingRetentionTest.aCopiedFolderThatHadTheOrderInADrillGivesItToNobody`, `PeerRecordsTest`, and `OrderedListsTest.anOrderToWidenWaitsForEachReplicasOwnFile`.

**Cost.** A cluster that is restored whole forgets its stamps. If its backups straddle an order, that order is pending again on the older ones.
