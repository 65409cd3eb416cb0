# A cluster that was restored over its folders never served again

**Found by** a model testing the operator's tools.

**How it showed.** Every backup was copied over its own folder. The lanes had leaders and a new epoch, but no replica became ready.

**Cause.** The segment that was open at the backup was replaced by its shorter self, and later segments stayed. Every replica had the same hole, and asked the others for it for ever.

**Fix.** In a folder that is a copy, a home lane ends where the chain from its write-ahead log does. It opens as the backup would in an emptied folder.

That alone failed the test. A folder in its first 30 s had only one of the two files of the write-ahead log, so its backup left the other in place, and that one won. Both now exist from the first sync.

**Test.** `SplicedFolderTest#allOfAClustersOverTheirOwnFolders`, and `SpliceTest#soDoesOneOverItsOwnFuture`.

**Cost.** Entries past such a hole are given up even where a neighbour could have filled it. They are then copied from that neighbour. A start syncs one more file.
