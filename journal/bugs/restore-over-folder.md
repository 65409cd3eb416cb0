# A very young backup of 0.4.0, copied over its folder, never served

**Found by** a model testing the operator's tools.

**How it showed.** A backup that 0.4.0 made in a folder's first 30 s was copied over that folder. The home, of one replica, never took a publish again.

**Cause.** Such a backup has one of the two files of the write-ahead log, so the folder's later one wins. The backup's short segment replaces its longer self, and `Joins` took the gap for damage, which nobody could repair.

**Fix.** A copy that was written over a folder has two stamps, the backup's and the folder's. There a home lane ends at its first gap, as the backup would in an emptied folder. [Other regions are asked](restore-keeps-too-little.md) for the rest.

**Wrong guesses.** The fix for [backups of running replicas](restore-live-backup.md) covers only a gap after the last segment. Ending every copy at its first gap would give up sound entries of a moved folder that has lost one segment.

**Cost.** A folder that was moved by copying it twice, with nothing deleted in between, has two stamps too. If it has also lost a segment, what follows that must come from a neighbour or another region.

**Test.** `SplicedFolderTest#allOfAClustersOverLaterWriteAheadLogs`.
