# A restore from before a home grew left it with the backup's voters

**Found by** a model that was testing the operator's tools.

**How it showed.** A home of three was restored from a backup of when it had one replica. That replica then acknowledged publishes alone, until an operator added the others again.

**Cause.** The voters are in the log, and so went back with it.

**Fix.** A recovery in which most voters are suspect adds every replica that took part and is suspect too, unless the log records it as removed. Several may be added in one entry, since too few of the old voters hold a join token to elect or commit by themselves.

**Test.** `SharedFlawTest.aBackupFromBeforeTheHomeGrewAcknowledgesNothingAlone`.

**Cost.** A replica that is listed and empty during a restore votes, even if it never did before. A replica that was removed before the backup, and added after it, must still be added again.
