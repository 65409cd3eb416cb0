# An acknowledgement did not wait for the rollback guard

**Found by** the model that [took back the guard's rest](rollback-guard-rests.md), as what was left.

**How it showed.** By reading: a replica that was killed just after an acknowledgement left a guard without it. A snapshot of the data volume from just before then passed for a reboot.

**Fix.** An fsync is reported to the core only once the guard's write has reached the kernel. Syncing the guard moved to a second thread, or every ninth second's acknowledgements would wait for the system disk.

**Options.** The log's own thread could write, which costs less. But a frozen system disk would then stop the replica. So [the wait is bounded](../../design/storage.md#after-a-restart), and the window opens again while that disk or the thread is that slow.

**Test.** `GuardBeforeAcknowledgingTest`, and two tests of hangs in `RollbackGuardFileTest`.

**Cost.** Setting eight readings and waiting took 0.2 ms at the median and 1.4 ms at the 99th percentile, in 12,000 rounds on 32 cores under a load of 85. Each fsync of the write-ahead log is reported that much later.

**What is left.** A power cut takes up to 10 s of readings, and stays open as `known-1-rollback-unseen`. The guard that is left is then byte for byte that of a machine which lost power at the snapshot. Only an fsync of the system disk before each acknowledgement would close that. It would put a second, often slower disk into every commit, and was not built.
