# A lane with damaged idle heads could not be given up

**Found by** rerunning the script of [an older bug](old-receipts-expire-new-events.md), which waited in vain for a lane to start over. [Keeping flawed copies](flawed-copies-dropped-together.md) caused it, so 0.6.0 does not have it.

**How it showed.** A home of one had a damaged `.idle` file. It kept the lane, as it should. But after the guide's `start-over` file and a restart, it was ready, met the damage again, and refused publishes for good.

**Cause.** The file was heeded only on opening, and that damage shows only when one of its heads is read.

**Fix.** The operator's word holds until the process ends, or the lane has been dropped once.

**Test.** `DamagedIdleHeadsTest`, and a mutant. Two drafts damaged the file before the start. The simulator's files have one block, so the start met it, and they showed nothing.

**Cost.** None.
