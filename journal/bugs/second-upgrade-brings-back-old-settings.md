# A second upgrade from 0.5.0 brings back old settings

**Open.**

**Found by** a model that was testing the operator's tools, on real processes.

**How it shows.**

1. Run 0.5.0 with the regions `lisbon` and `oregon`, and `retention: 1h`.
2. Restart Lisbon's replica on a later release, and then on 0.5.0 again.
3. Stop Oregon, take it out of the file, set `retention: 5s`, and restart Lisbon on 0.5.0.
4. Restart Lisbon on the later release.

`/v1/homes` now lists Oregon again, and a cursor of 20 s is served. `lantern upgrade finish` exits with 1, and blames links or files. `lantern status` shows both changes as pending, and `lantern config apply` carries them out. Nothing is lost. Without step 2, all is well.

**Cause.** Step 2 writes `in-force.yaml`. Release 0.5.0 neither updates nor deletes it, and the next upgrade believes it.

**Why it is not fixed.** Distrusting every record at feature level 1 would let a restart in the trial hour apply a pending typo, which is worse. A fix needs proof that 0.5.0 has run on the folder since the record was written, and none has been built.

**Test.** `FormerConfigTest.aRecordFromBeforeAnUpgradeWasTakenBackUndoesNoLaterChange`, which is marked. It stages a folder at level 1 that is newer than its record, and does not run 0.5.0.
