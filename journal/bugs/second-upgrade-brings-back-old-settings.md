# A second upgrade from 0.5.0 brings back old settings

**Found by** a model that was testing the operator's tools, on real processes.

**How it shows.**

1. Run 0.5.0 with the regions `lisbon` and `oregon`, and `retention: 1h`.
2. Restart Lisbon's replica on a later release, and then on 0.5.0 again.
3. Stop Oregon, take it out of the file, set `retention: 5s`, and restart Lisbon on 0.5.0.
4. Restart Lisbon on the later release.

`/v1/homes` now lists Oregon again, and a cursor of 20 s is served. `lantern upgrade finish` exits with 1, and blames links or files. `lantern status` shows both changes as pending, and `lantern config apply` carries them out. Nothing is lost. Without step 2, all is well.

**Cause.** Step 2 writes `in-force.yaml`. Release 0.5.0 neither updates nor deletes it, and the next upgrade believes it.

**Fix.** That release writes the other replicas' names into the folder's identity, and this one now takes them out. If they are back, and are newer than a record that this release wrote, the folder counts as one of 0.5.0.

**Not chosen.** The marked test went by the record's date alone. A copy of a folder changes dates, and would then have applied a pending `retention`.

**Test.** `FormerConfigTest`, which now writes the identity as 0.5.0 does.

**Cost.** None. A cluster of one replica has no other names, so its old settings still come back as pending.
