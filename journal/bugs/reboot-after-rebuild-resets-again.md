# A dead epoch elsewhere ends the live one after a reboot (open)

**Found by** a model attacking [the fix for a dead epoch's return](dead-epoch-comes-back.md), which caused it. A home was rebuilt on empty disks while another region was down with the old epoch. The home later rebooted, and when that region returned, 24 of 24 young cursors were reset with nothing lost.

**Cause.** The home cannot tell an epoch from before its rebuilding from one that replaced it while it lay in a snapshot. It takes the safe side.

**Why the fix stays.** Without it, cursors are given out twice in silence, which is worse than a reload. A region's news would have to carry the term in which its epoch began. That was not built.

**Test.** `OtherHistoryTest.aRegionWithAWhollyLostHistoryDoesNotEndTheEpochThatReplacedIt`, marked as a known bug.
