# An upgraded replica of a dead epoch never rejoined neighbours of the last release

**Found by** a model attacking [the first fix for strays](stray-folder-overwrites-region.md), which caused it. The replica stayed ready on dead events, and the rolling upgrade waited for it for ever.

**Cause.** Those neighbours send no lineage, so none was ever seen to have left its history.

**Fix.** A rival leader that commits with most of the same voters, this one aside, is proof that they have left.

**Test.** `StrayTest.aSoundDiskOfADeadEpochRejoinsNeighboursOfTheLastRelease`.

**Cost.** None measured.
