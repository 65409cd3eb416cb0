# One old backup expired events that were a second old

**Found by** a model testing restores and changes of epoch.

**How it showed.** One replica of three was restored from a backup of an earlier epoch. It dropped that log and joined. One `retention` later, each lane that it led expired all that it held, on every replica.

**Cause, fix and cost** are those of [old-receipts-expire-new-events](old-receipts-expire-new-events.md). The replica had noted the dead log's end as its home's receipt in its first turn, before it dropped the lane.

**Test.** `StaleReceiptsTest#oneOldBackupExpiresNoYoungEvent`.
