# A new or rebuilt region admitted 0.5.0, whose gateway served revoked tokens

**Found by** a model that was testing the operator's guides on real processes.

**How it showed.** In a cluster at level 2, a region started on empty folders while a gateway of 0.5.0 was already dialling it. The gateway became ready, and a revoked token read and published through it. The region stayed at level 1. In the same way a replica of 0.5.0 helped to form a new region, and then stopped at the first entry that it could not read.

**Cause.** A replica that hears an older process takes no other replica's word for a higher level. That rule is there so that one stray folder cannot shut out a region's older replicas. It also overruled a level that the whole cluster had in force.

**Fix.** A level that is in force on most of any region's replicas raises the floor, whoever else is heard. That region may already be sending entries of the level.

**Test.** `FeatureLevelTest.aRegionThatIsRebuiltRefusesAnOldGatewayThatItHeardFirst`, with a mutant.

**Cost.** If most of a region starts on the folders of a drill that finished its upgrade, the real upgrade can no longer be taken back, and older processes are refused.

**What is left.** Until an empty region has heard most of another, it cannot know the level. With the fix, the old gateway was refused in 2 of 2 runs on real processes. The old replica no longer crashed, but in 1 of 2 runs it was ready though it had been told that it is too old. It had probably helped to form the region first, as it does in the simulator. That is open, as `empty-region-admits-an-old-release`. The order to form could carry the level, which has not been tried.
