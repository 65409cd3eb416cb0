# A restored replica could not start once a removed region's addresses were used again

**Found by** a model that was testing other testers' leads, on real processes.

**How it showed.** It exited at once with the file that its neighbours had in force, and advised an order that had already been given.

**Cause.** Its record still had the removed region, which it tried to keep beside the new one.

**Fix.** It first [learns the removal](backup-undoes-an-order.md) from the others. [What is in force](../../design/settings.md) has the rules.

**What remains.** If no replica answers as it starts, it still exits, and must be started again once one is in reach.

**Test.** `PendingRetentionTest.anOldRecordBringsNoRemovedRegionBack`.

**Cost.** None.
