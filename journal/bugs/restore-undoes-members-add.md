# A restore from before a home grew left it with the backup's voters

**Found by** a model that was testing the operator's tools.

**How it showed.** A home of three was restored from a backup of when it had one replica. That replica then acknowledged publishes alone, until an operator added the others again.

**Cause.** The voters are in the log, and so went back with it.

**Fix.** A recovery in which most voters are suspect adds every replica that took part and is suspect too. Several may be added in one entry, since too few of the old voters hold a join token to elect or commit by themselves.

**Test.** `SharedFlawTest.aBackupFromBeforeTheHomeGrewAcknowledgesNothingAlone`, and `norDoesOneFromWhenItHadShrunk`.

**Cost.** A replica that is listed and empty during a restore votes, even if it never did before. If a home is restored in the middle of shrinking, the removed replicas that are still listed vote again, and must be removed once more.

**Wrong guess.** The first fix left out the replicas that the backup records as removed. But they may have been added again since, and a restored home of three then acknowledged publishes on one disk. A backup cannot tell the two cases apart, and only one of them loses events.
