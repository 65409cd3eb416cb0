# The odometer forgets, or is another folder's (open)

**Found by** a model attacking [the odometer](../an-epoch-at-every-recovery.md#evidence-that-does-not-go-back), on real processes. Data volumes went back to snapshots, and the system disks stayed. 24 of 24 cursors were given out twice, as they were before there was an odometer, if:

- the replicas had first come up on blank volumes;
- an older snapshot had been tried first; or
- the volumes were mounted at another path.

The manual had promised to detect all three, and no longer does.

**Cause.** The odometer belongs to a path, and names no folder. The first sync of a shorter log lowers it.

**The reverse, `stale-odometer`.** This release runs at a path, the folder is emptied, and 0.4.0 runs there for less long. The upgrade then finds the first folder's odometer. A home of one reset 24 of 24 cursors with nothing lost. This one is new with the odometer. Deleting the file with its folder avoids it.

**Not built.** A log could take up its rotations from the odometer's, which then never falls. That would end the first two cases. But a sound folder would become suspect once a blank one had run in its place, and a suspect gives way to a rival history more easily. That needs a sweep and an attack of its own. A random name for each folder, with a reading for each name, would end the first, the third and the reverse, and needs a new file in the folder.

**Test.** `RollbackTest.norIfTheHomeFirstComesUpOnBlankVolumes` and `OdometerTest.anotherFoldersOdometerMakesNobodySuspect`, marked as known bugs.
