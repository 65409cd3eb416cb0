# One failed read lifted the fence

**Found by** a tester, which is a model, with one `open` that failed with EIO.

**How it showed.** Three fenced machines restarted out of reach, and each failed once to read the file `fence`. They recovered, wrote over the file, and acknowledged 9 of 9 publishes, which were lost.

**Cause.** Every `IOException` was taken for damage, and damage for an empty record.

**Fix.** A read that fails stops the start, before the folder is opened.

**Test.** `FormerFenceFileTest.aReadThatFailsIsNotTakenForAnEmptyRecord`, and `LifeFileTest` for the file that has [taken its place](../a-stated-life.md).
