# A lost epoch with no earlier date ends the one that replaced it (open)

**Found by** a model attacking [dated epochs](../dated-epochs.md). A home is rebuilt out of an epoch of 0.4.0, or under a clock that is behind, while another region is down. It reboots before that region returns, and then resets its viewers once more. Nothing is lost.

**Cause.** The home sees a region in an epoch that it never knew, just as it would if that epoch had replaced its own and [a snapshot had brought its own back](dead-epoch-comes-back.md). Only dates tell the two apart.

**Considered.** Counting every undated epoch as earlier would end the first case. But 0.4.0 draws undated ones during an upgrade and after going back, and a wrong guess there gives numbers out twice. So the reset stays.

An undated epoch's terms come from the wall clock too, so its witness could send its last term as a date. But that is the time of the last recovery, and a leader of 0.4.0 also draws an epoch on a dispute, with no recovery. So a term says that an epoch is no older than some time, and sparing the reset needs the opposite. Nothing that 0.4.0 stores gives that. Under a clock that is behind, the two runs differ only in which clock was wrong.

## Stale replicas that are half or more of a region

While the home is unheard, a replica [stops taking clients](gateway-stays-with-stale-replica.md) only if most of its region is in a later epoch. Otherwise it serves the old one and reports its lag, and a viewer that comes from a neighbour is reset back into it.

**Considered.** Giving way to any neighbour with a later date would let one stale replica, whose epoch was drawn under a fast clock, put a whole region out while it is cut off. After a restore, though not after a rebuild, the new epoch's lineage names the old one, which is proof. The stale replicas could then fetch the lane from that neighbour. That needs the lineage in neighbours' reports, and a second way to replace a copy without its home. It was not built.

**Test.** `RollbackTest.aRegionWithALostEpochThatHasNoEarlierDateDoesNotEndTheNewOne` and `norDoMostOfARegionsReplicasServeADeadEpoch`, marked as a known bug.
