# Receipts of a lost history expired new events

**Found by** a model testing the replicated core, with a home of one that started a lane over. Models that reviewed the code and tested restores then showed it in homes of three.

**How it showed.** For a whole `retention` after the change of epoch, each new event of the lane expired as it committed. A cursor 2 s old got 410, and the acknowledged event was erased.

**Cause.** `Retention` kept its `Receipts` for the life of the process. They are bare positions. The new log started again at 1, so "received a retention ago" lay far past its end.

**Fix.** Receipts belong to one history, which is named by the epoch of the log's newest entry and by how often the lane was dropped. Any use of them under another name starts them afresh. The epoch alone would miss a lane that is dropped and copied again within one epoch; drops alone would miss a restore that keeps the log. A report also counts only as far as this log reaches, so a region that holds a lost branch puts no position of it into an absence.

**Test.** `StaleReceiptsTest`, and the mutant "Receipts end with their history".

**Cost.** After a drop or a new epoch, the replica needs 5 s to find a region absent or short of disk again. If it leads meanwhile, events expire by what the log recorded, as after a restart: never sooner.
