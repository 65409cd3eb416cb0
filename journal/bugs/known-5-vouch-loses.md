# `vouch` succeeded beside an empty disk, and a sound one was then erased

**Found by** a model testing lost histories. Events were on two replicas of three. One came back empty, and the operator vouched that the other was gone. When that one returned, it dropped them.

**Cause.** The recovery knew that most disks were empty or gone, and used that only to change the epoch.

**Fix.** `vouch` refuses in that case, unless it is given `--accept-loss`. The candidate checks again when it has the votes, since an order holds for 30 s and an empty disk may start in that time.

**Test.** `VouchTest.itIsRefusedBesideAnEmptyDisk` and `itDoesNotCoverAnEmptyDiskThatComesLater`.

**Cost.** An operator who has really lost those disks must add the flag. A block snapshot that nobody marked still looks sound, so the operator's promise about the other disks still matters.
