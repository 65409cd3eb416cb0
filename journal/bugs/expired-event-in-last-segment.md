# An expired event stays in a full disk's last segment

This bug is open.

**Found by** a model writing a test for a line of the known issues.

**How it shows.** A replica's disk stays full, so it takes no more of a lane. The events in that lane's last segment expire, and are still in the file 5 minutes later. No client is given them.

**Cause.** A log keeps its last entry, by which it asks for the next, and a segment is deleted whole.

**Not built.** The last entry could go into a segment of its own, but that needs room, and the entry may hold events itself. Dropping the lane would make it wait for a snapshot, and reset its viewers.

**Test.** `ErasureTest#ofARegionWhoseDiskStaysFull`, marked as a known bug.
