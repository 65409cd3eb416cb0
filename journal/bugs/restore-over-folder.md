# A very young backup of 0.4.0, copied over its folder, never serves

**Found by** a model testing the operator's tools. **It is open.**

**How it showed.** A backup that 0.4.0 made in a folder's first 30 s was copied over that folder. The home, of one replica, never took a publish again.

**Cause.** Such a backup has one of the two files of the write-ahead log, so the folder's later one wins. The backup's short segment replaces its longer self, and `Joins` takes the hole for damage, which nobody can repair.

**Tried.** The fix for [backups of running replicas](restore-live-backup.md) covers a hole after the last segment, and the script still failed with it. Ending a copy at any hole would also give up sound entries of a moved folder that has one damaged segment, so that was not done. Restoring into an emptied folder works.

**Test.** `SplicedFolderTest#allOfAClustersOverLaterWriteAheadLogs`, marked as expected to fail.
