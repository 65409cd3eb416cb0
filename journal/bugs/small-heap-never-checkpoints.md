# A home with a small heap stopped under a light load

No release had this bug. It came with [the heap's plan](../one-heap-plan.md), and an independent test on real processes found it.

## What happened

One replica with `-Xmx96m` was given 100 publishes of 1 kB a second, with no fault. It answered 1,254 of 2,502 with 503, and its log said that its disk hung. It woke for a second every 30 s. 0.5.0 stored all 2,500.

## The cause

Entries count against the disk's backlog until their segments are synced, and segments were synced once 4 MiB waited. The backlog's limit used to be at least 8 MiB. The plan dropped that floor, so under about 215 MiB of heap the backlog was full before the sync was due. Nothing had written down that one constant rested on the other, and the simulator's disks have limits of their own.

## The fix

Segments are synced at 4 MiB, or at half the backlog's limit if that is less. Putting the floor back would have taken a quarter of the smallest heap, and left the two constants tied in silence.

`housekeeping.test.ts` publishes 20 MiB to a replica with a 96 MiB heap. It fails without the fix.
