# A folder that was moved forgot the fence

**Found by** a tester, which is a model, on real processes.

**How it showed.** The only replica of the other region was moved to another disk while the new home was down. The old machines returned, and 20 of 20 acknowledged publishes were lost.

**Cause.** A copied folder forgot which homes were replaced, since it might have been a drill's.

**Fix.** [A stated life](../a-stated-life.md), which also has the costs. The number is in the config file, so no folder has to remember it.

**Test.** `ReplacedHomeTest.aRegionStillKnowsWhateverBefallsItsFoldersWhileTheNewHomeIsDown`.
