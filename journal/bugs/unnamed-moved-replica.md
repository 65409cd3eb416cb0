# A replica of an unnamed cluster could not move to a new address

**Found by** a model attacking [the fix for clusters that mix](known-16-unnamed-clusters-mix.md), which caused it. A dead machine was replaced at another address. The others refused the newcomer, so `/stopz` never let them restart with the file that would admit it.

**Cause.** Nobody answered at the old address, and that counted against the caller.

**Fix.** The greeting also carries digests of where the caller's file puts other replicas. If nobody answers at the caller's listed address, it passes when both files agree on some third replica.

**Cost.** A moved replica waits for one call to fail, for up to 7 s. Two unnamed clusters that share two addresses mix again while the caller's namesake is down. In a cluster of two there is no third replica, so the other needs the new file first.

**Test.** `UnnamedClustersTest.aReplicaThatHasMovedIsTakenBeforeTheOthersHaveTheNewFile`, and the two cases after it.

**Since then** [a name is required](../forming-on-an-order.md), and this rule and its tests are deleted.
