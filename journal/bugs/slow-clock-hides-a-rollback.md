# A rebuild under a slow clock hid a later rollback from the other regions

**Found by** a model that read how epochs are ranked, and shown in the simulator.

**How it showed.** A home was rebuilt while its clock was behind, so its new epoch had the earlier date. It then went back to unmarked snapshots from before. It took the other region's epoch for one that it had replaced, and gave numbers out again.

**Cause.** The region had held the lost entries, but forgot them when it dropped its copy for the rebuilt home's. Only dates were left.

**Fix.** A replica keeps the end of each copy that it drops, and tells it to a recovery, or to the leader once that epoch is back. No clock is involved.

**Options.** A new epoch could take a date past every one that the other regions show. But an epoch's date also voids tokens, so one fast clock would void them for good.

**Test.** `FaintEvidenceTest.anotherRegionShowsSnapshotsFromBeforeARebuildUnderASlowClock`, and the two after it.

**Cost.** About 30 bytes a minute for each dropped copy, while the home is in its epoch.

**What is left.** The end is kept only in memory, so it is lost once every replica that held it has restarted. `thoughItHasRestartedMeanwhile` shows that, and is marked.
