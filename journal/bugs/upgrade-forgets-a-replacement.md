# The upgrade forgot a replacement that 0.8.0 had made

**Found by** a tester, which is a model, on real processes, before [the new fence](../a-stated-life.md) was released.

**How it showed.** Release 0.8.0 replaced a home, and the cluster was upgraded. The other region's folder was then moved to another disk, and later restarted while the new home was down. The old machines returned, and 30 of 30 acknowledged publishes were lost. Release 0.8.0 lost none.

**Cause.** The file `fence` was only read, and what peers told a replica stayed in memory. So the list of ended tenures went with the last disk that 0.8.0 had written. That had been foreseen, and wrongly left to a line in the changelog.

**Fix.** A replica stores what it learns, and again ends the predecessors of an ordered home that works at its listed addresses.

**Again.** The tester then restored that region while the new home was down, and 20 of 20 were lost. So a replica also believes its copy of the log after 10 s, as 0.8.0 did. That is the one silence timer left, and it acts only on logs that 0.8.0 formed.

**Tests.** `FormerFenceTest.anOrderInItsCopyOfTheLogEndsAHomeThatDoesNotAnswer`, `FormerFenceFileTest.whatAMovedFolderLearnsAgainIsBelievedByTheNextProcess`, and `FormerFenceTest.aWorkingHomeThatWasOrderedEndsItsPredecessors`.
