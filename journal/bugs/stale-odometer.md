# An earlier folder's odometer reset every viewer at an upgrade

**Found by** a model attacking [the odometer](../an-epoch-at-every-recovery.md#evidence-that-does-not-go-back), which caused it. This release ran at a path, the folder was emptied, and 0.4.0 ran there for less long. At the upgrade a home of one reset 24 of 24 cursors, with nothing lost.

**Cause.** The odometer belonged to the path, so the second folder was held to the first one's reading.

**Fix.** [Readings belong to epochs](odometer-misses.md), and the second folder has others.

**Test.** `OdometerTest.anotherFoldersOdometerMakesNobodySuspect`.
