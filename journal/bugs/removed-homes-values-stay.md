# A replica that died as a region was removed kept that home's values for good

**Found by** a model testing storage. It killed the replicas just as they recorded the order. Over 5 minutes after their return, a value with `keep: 1m` was still in `index/sydney.0/newer.heads` on all three.

**Cause.** Index folders were left behind on purpose, when they held no events. Since 0.6.0 their checkpoints hold kept values, and only a running lane deletes those. After a restart, a lane that is no longer listed never runs.

**Fix.** Folders that no lane has opened are emptied 4 minutes after the start, when the same lanes' logs are deleted. That also erases what 0.6.0 left.

**Test.** `RemovedValuesTest`.

**Cost.** One listing of `index/` for each start.
