# A region that had shrunk as far as it might could not be restarted

**Found by** a model testing the operator's tools.

**How it showed.** `members remove` stopped at three keepers a column and asked for a rolling restart. Every `/stopz` then gave 409.

**Cause.** One threshold served both, so the command stopped just where no replica might restart.

**Fix.** `members remove` leaves four whole keepers in a column. Letting `/stopz` go below three when nobody is missing was the other way, but that weakens a promise.

**Cost.** On the way from 16 to a small region, the smaller file is rolled out at 8 replicas, not 6. A region of under 8 that was given a file of 16, and never started the new replicas, must still start them before it can roll back; that was read, not run.

**Test.** `SparingAVoterTest#aRegionThatHasShrunkAsFarAsItMayCanStillBeRestarted`. `KeepersTest#theLastThreeWholeKeepersAreNeitherStoppedNorRemoved` now starts from five keepers, since it has to remove one.
