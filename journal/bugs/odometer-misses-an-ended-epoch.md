# The odometer missed a volume from the very end of an earlier epoch

**Found by** a model attacking [readings for each epoch](odometer-misses.md), which caused it. A stopped home was copied to new volumes, and went on in a new epoch. While one replica was down, the other two rebooted on their former volumes. 24 of 24 cursors were given out twice.

**Cause.** Those volumes were level with their own epoch's reading, and the next epoch's was never consulted.

**Fix.** A log that has gone on into another epoch moves the reading of the one that it left just past its end. It never lowers it, so a drill on an older snapshot still leaves the sound volume alone.

**What is left.** A replica that crossed the change of epoch by installing a snapshot did not know where the old one ended. [That was fixed later](guard-misses-an-epoch-crossed-by-snapshot.md).

**Cost.** Folders that return after a drill on their exact copies, under the same ids on the same machines, are suspect.

**Test.** `RollbackTest.norIsOneGivenTwiceAfterMostVolumesGoBackToTheEndOfAnEarlierEpoch`.
