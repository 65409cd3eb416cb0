# A lost epoch with no earlier date ends the one that replaced it (open)

**Found by** a model attacking [dated epochs](../dated-epochs.md). A home is rebuilt out of an epoch of 0.4.0, or under a clock that is behind, while another region is down. It reboots before that region returns, and then resets its viewers once more. Nothing is lost.

**Cause.** The home sees a region in an epoch that it never knew, just as it would if that epoch had replaced its own and [a snapshot had brought its own back](dead-epoch-comes-back.md). Only dates tell the two apart.

**Considered.** Counting every undated epoch as earlier would end the first case. But 0.4.0 draws undated ones during an upgrade and after going back, and a wrong guess there gives numbers out twice. So the reset stays.

**Test.** `RollbackTest.aRegionWithALostEpochThatHasNoEarlierDateDoesNotEndTheNewOne`, marked as a known bug.
