# One replica's backup took an order back

**Found by** a model that was testing more cases of known mistakes, on real processes.

**How it showed.** A region was removed, or `retention` was shortened. One replica was then restored from an older backup, and its whole home stopped expiring events.

**Cause.** The backup brought its own `in-force.yaml`, and a replica caught up only with orders that narrowed a list.

**Fix.** [Orders now stamp what they change](tied-counts-hide-an-order.md), whatever the setting, and a replica carries out any that it has missed. [What is in force](../../design/settings.md) has the rules.

**What remains.** If the replica also starts on the old config file, that file lengthens the time or adds the region again, as any file may.

**Test.** `PendingRetentionTest.aBackupFromBeforeTheOrderDoesNotTakeItBack`.

**Cost.** None.
