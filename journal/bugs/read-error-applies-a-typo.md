# One failed read applied a shorter retention that nobody had ordered

**Found by** a model that was testing storage under disk faults, on real processes.

**How it showed.** `5h` was in force and `5s` was pending. A home of one replica restarted, and reading `in-force.yaml` failed once. Its events expired in every region.

**Cause.** An I/O error was taken for damage, damage for an empty folder, and an empty folder took the config file as it was. The result was then written over the good record.

**Fix.** A read that fails stops the start. A record that is damaged or missing counts as lost: the replica expires nothing until another replica gives it a record, or an order comes. Other regions' records now count too. [What is in force](../../design/settings.md) has the rules.

**A mistake on the way.** The first fix looked for the folder's identity in the wrong subfolder, so a missing record never counted as lost. Every script on real processes passed all the same, since other replicas answered. `FormerConfigTest` caught it.

**What remains.** At feature level 1, a folder with no record cannot be told from one of 0.5.0. It takes the file's times until another replica answers.

**Test.** `FormerConfigTest`, and the two cases of a lost record in `PendingRetentionTest`.

**Cost.** A replica with a lasting read error stays down until its operator deletes that file. If every replica has lost its record, nothing expires and no region is fed until `lantern config apply`.
