# A leader of 0.4.0 could add a removed voter unseen

**Found by** a model reading [the rule for removed voters](vouch-for-a-former-voter.md). It was not shown on real processes: the other voter must stop within one commit of the addition.

**Cause.** A survivor that remembers a voter's removal does not count that voter as lost, since its return would have needed the survivor. A leader of 0.4.0 has no such rule. If it added the voter again and both were then lost, `vouch` went ahead with no `--accept-loss`, and kept the epoch.

**Fix.** A removal is relied on only if the log's last term wrote it. A leader of this release repeats it in its first entry. One of 0.4.0 starts with a no-op entry, which most voters must hold before it can add anybody, so the newest log among half of them shows it.

**Cost.** In a region that has ever removed a voter, each term starts with a configuration entry. If the last leader ran 0.4.0, vouching for a removed voter can need `--accept-loss`.

**Test.** `MissedChangeTest#norAfterAnElection` and `#butItIsRefusedOnceALeaderOfTheLastReleaseHasLed`.
