# The odometer forgot, or was another folder's

**Found by** a model attacking [the odometer](../an-epoch-at-every-recovery.md#evidence-that-does-not-go-back), on real processes. Data volumes went back to snapshots, and the system disks stayed. 24 of 24 cursors were given out twice, as they were before there was an odometer, if:

- the replicas had first come up on blank volumes;
- an older snapshot had been tried first; or
- the volumes were mounted at another path.

[The reverse](stale-odometer.md) reset viewers with nothing lost.

**Cause.** The odometer belonged to a path, and said nothing of what ran there. The first sync of a shorter log lowered it.

**Fix.** It holds a reading for each lane and epoch, and a suspect lane writes none. A blank volume draws epochs of its own, and an older snapshot is suspect until it has caught up or the epoch has changed, so neither lowers anything. A replica reads the files that it has left for every path. This also shows volumes that were replaced one by one, and then all came back.

| Also considered | Why not |
|---|---|
| A random name in each folder, with a reading for each name | A snapshot from before the upgrade has no name, and that is the likeliest snapshot. An older snapshot has the same name, so it needs a second rule |
| One reading that never falls, from which each log takes up its rotations | A sound folder would be suspect once a blank one had run in its place, and could then give way to the blank one's history |

**Wrong guesses.** Both were built, and failed tests. The committed position alone missed an event that was acknowledged just before the machine stopped. Nor is any position enough by itself: a sound log may drop entries, and stop before the odometer follows. So a log must also be behind in its term or its write-ahead log, neither of which ever falls.

**Cost.** A start reads one small file for each path at which that replica id has run on the machine. A drill on unmarked block snapshots, on the same machines, now changes the epoch of the folders that return, as it should: it may have given out their cursors.

**What is left.** The odometer lags by up to 10 s after a power cut, and 0.4.0 does not advance it. `OdometerTest.soIsOneWhoseOdometerStoppedAtTheSnapshot` shows both, marked as `known-1-rollback-unseen`.

**Test.** `OdometerTest`, and `RollbackTest.norIfTheHomeFirstComesUpOnBlankVolumes` with the three after it. `StoreModelTest` now clears the odometer when damage has left a lane suspect, since its lanes join again without catching up.
