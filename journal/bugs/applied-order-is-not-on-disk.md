# An order counted as applied on a replica that could not record it

**Found by** a model that was testing storage under disk faults, on real processes.

**How it showed.** One disk failed its writes during an order to shorten `retention`. The command exited with 0. That replica's restart brought the longer time back for the whole home.

**Cause.** A failed write of `in-force.yaml` was only logged. The folder was not synced after the file's rename, either.

**Fix.** An order stays pending on a replica until it is on disk, and the folder is synced. A replica that restarts without it [learns it from the others](backup-undoes-an-order.md). [What is in force](../../design/settings.md) has the rules.

**Test.** `LiveConfigTest.anOrderStaysPendingUntilItIsOnDisk`. No test cuts the power after the rename.

**Cost.** One more fsync for each change of the record. The command exits with 1 while a disk refuses writes.
