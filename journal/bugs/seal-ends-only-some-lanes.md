# A seal that proved a rollback reset only some of the home's topics

**Found by** a model that was following other testers' leads, on real processes.

**How it showed.** A home of three went back to unmarked block snapshots. Its best witness had a seal from the first 2 s after them. The home counted a rollback, and yet 20 of 24 cursors of lost events got no reset.

**Cause.** A seal names each lane's first entry in the latest 2 s of that lane's clock, and the lanes' clocks drift apart at restarts. So one seal can have entries from both sides of a snapshot. Only the lanes whose own entry was lost ended their epochs. A gateway or a region that had seen only some lanes go further had the same effect.

**Options.**

| Option | Verdict |
|---|---|
| The notary tells every lane's leader | The proof is gone once the first lane has ended its epoch, so a lost message or a crash leaves the others. It also helps no other kind of witness |
| The other lanes take the same epoch, or compare dates | Two lanes that are contradicted together draw two epochs, and then end each other's. Dates need a right clock |
| Count the epochs that the lineage shows were ended by a witness | Each lane forgets its old landmarks at its own pace |
| Each configuration counts the home's witnessed rollbacks, and a lane that is behind ends its epoch | Built first. A model that tried to break it showed a needless reset: a leader of 0.6.0 drops the count, so its lane later seemed to be behind, and 14 of 24 good cursors were reset |
| The contradicted lane names every lane's epoch in its configuration, and a lane that is in one of those ends it | Chosen. The proof is in the log, all witnesses share the rule, and a list that is dropped ends nothing |

**A wrong guess.** The first scenario killed a leader just after the snapshots, since a new term gives a lane a new entry to seal. No seal then had entries from both sides, and a looser version of the scenario passed without the fix. The scenario now puts one lane's clock ahead by stopping the home just after a publish to that lane.

**Tests.** `ThinEvidenceTest`, with a mutant. Each `rollbacks` seed now ends with a rollback of 1 to 3 s, and requires that all of a home's lanes have had equally many epochs.

**Cost.** A configuration entry grows by up to 81 bytes after a witnessed rollback. Older releases skip the field, so it needs no feature level. A lane that 0.6.0 leads does not follow meanwhile.
