# One old backup outranked a running majority

**Found by** a model testing lost histories, from a caveat in the manual. The clocks were an hour fast when the region first formed. The region later lost its disks and formed again, and one replica was then given its old backup. The other two dropped their events for it.

**Cause.** The same as [the stray folder's](stray-folder-overwrites-region.md): the backup's term was the later one, and nothing else was asked.

**Fix.** The same. The backup is a copy and most of its voters hold another history, so it is the one that starts over.

**Test.** `StrayTest.aCopyFromADrillCatchesUp` and `andDoesNotWinTheRecoveryAfterAPowerCut`, whose copy has the later term too.

**Cost.** None beyond that fix's.
