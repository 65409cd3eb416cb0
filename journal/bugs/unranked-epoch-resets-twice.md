# A lost epoch with no earlier date ends the one that replaced it

**Found by** a model attacking [dated epochs](../dated-epochs.md). A home is rebuilt out of an epoch of 0.4.0, or under a clock that is behind, while another region is down. It reboots before that region returns, and then resets its viewers once more. Nothing is lost.

**Cause.** The home sees a region in an epoch that it never knew, just as it would if that epoch had replaced its own and [a snapshot had brought its own back](dead-epoch-comes-back.md). Only dates tell the two apart.

**Fix, for an epoch of 0.4.0.** An undated epoch now counts as earlier. That was unsafe while 0.4.0 could join a cluster and draw one at any time. `ElectionTest.aHomeThatWasRebuiltHasReplacedAnUndatedEpoch` tests it.

**No fix is possible under a clock that is behind.** The two runs differ only in which clock was wrong. A formation's number, or [a seal's key](../seals.md), shows that two epochs come from different rebuilds, but not which rebuild came first. The only region that could have told the rebuilt home was down. Guessing the other way gives numbers out twice, so the reset stays, and the manual asks for right clocks. `RollbackTest.aHomeThatWasRebuiltUnderASlowClockResetsItsViewersOnceMore` asserts it.

## Stale replicas that are half or more of a region

While the home is unheard, a replica [stops taking clients](gateway-stays-with-stale-replica.md) only if most of its region is in a later epoch. Otherwise it serves the old one and reports its lag, and a viewer that comes from a neighbour is reset back into it.

**Considered.** Giving way to any neighbour with a later date would let one stale replica, whose epoch was drawn under a fast clock, put a whole region out while it is cut off.

**Fix, after a restore.** The new epoch's lineage says where the old one ended, which is proof. While the home is unheard, each keeper adds that one landmark to its status. A copy that is past it starts over, and the rules for an empty copy refill it from the neighbour. A copy that is not past it can simply catch up. A status is no larger while the home is heard.

**What is left.** A rebuilt home's lineage names no earlier epoch, and a column that is all stale has no copy to take. Those replicas say `cut_off`, as the promises allow, and the manual lists the case.

**Test.** `RollbackTest.afterARestoreEvenMostOfARegionTakesTheNewEpochFromOneNeighbour`, and the one after it.

**After 0.6.0.** Calling this a caveat, and having its test assert the fault, was wrong. It is a known issue again. Its test asserts the promise, has a new name, and is marked `unranked-epoch-resets-twice`.
