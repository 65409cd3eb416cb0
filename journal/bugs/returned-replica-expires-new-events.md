# A replica that returned from a lost history expired new events

**Found by** a model reviewing the code for known kinds of mistake.

**How it showed.** One replica ran on, cut off, while the other two lost their disks and began a new epoch. It returned, was handed a lane, and cursors 2 s old got 410.

**Cause, fix and cost** are those of [old-receipts-expire-new-events](old-receipts-expire-new-events.md). It had dropped its log, but not its receipts.

**Test.** `StaleReceiptsTest#norDoesALaneThatStartsOverInARunningReplica`.
