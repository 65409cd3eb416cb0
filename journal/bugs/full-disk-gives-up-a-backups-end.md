# A restored home gave up the end of its backup while its own disk was full

**Found by** a model in the simulator. It was trying the case that [an earlier bug](late-snapshot-drops-the-lane.md) had left untried: a long wait for the disk during a restore from another region. It has not been shown on real processes.

**How it showed.** A home was restored from a backup with a gap, and another region held the missing entries. The home's disk was full, or failed its syncs, for 90 s. The home went on without those entries, in a new epoch, and the other region dropped its copy of them.

**Cause.** The search ended when the log had not grown for 10 s. That was meant for a silent region, but it also counted the time in which entries arrived and could not be stored.

**Fix.** Entries that the disk cannot take start the 10 s again.

**Test.** `SplicedFolderTest.thoughTheHomesDiskIsFullForAWhile`. The first try only failed the syncs, and passed, because the whole gap fitted in memory. The suspected cause, heads that are given up during the wait, plays no part: this path installs no snapshot.

**Cost.** Such a lane elects no leader until the disk has room. The replica's log says so.
