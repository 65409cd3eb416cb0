# A backup that had gathered two epochs left a replica unable to replay

**Found by** a model following up earlier testers' leads.

**How it showed.** A folder was backed up twice into one place, with a rebuilt home in between. Restored, the replica was ready, but answered 429 for up to 1,937 topics.

**Cause.** Dead segments lay among the live ones and hid parts of them. Each dead entry was sound in itself, so nothing asked for a repair.

**Fix and cost** are those of [spliced-log-poisons-the-home](spliced-log-poisons-the-home.md). The chain that leads to the write-ahead log is kept, and the dead segments and runs are deleted.

**Test.** `SplicedFolderTest#oneThatHasGatheredTheFilesOfTwoEpochs`.
