# An expired event stays in a full disk's last segment

This bug is open.

**Found by** a model writing a test for a line of the known issues.

**How it shows.** A replica's disk stays full, so it takes no more of a lane. The events in that lane's last segment expire, and are still in the file 5 minutes later. No client is given them.

**Cause.** A log keeps its last entry, by which it asks for the next, and a segment is deleted whole.

**Not built.** The last entry could go into a segment of its own, but that needs room, and the entry may hold events itself. Dropping the lane would make it wait for a snapshot, and reset its viewers. Zeros over the segment's start need no room, but the next start would take them for damage and cut the lane there. Taking one more entry would begin a new segment, but in a busy lane that entry holds events too.

By the code, it ends when the region's hold does, since a snapshot then replaces the lane. What [a dictionary](expired-text-in-a-dictionary.md) and [the index](unwritable-index-keeps-events.md) can keep are bugs of their own.

A second model weighed letting a lane whose events have all expired take entries up to its next dictionary. That needs about 4 MiB for each lane, on a disk that has none. The region would also seem to be getting further, which is how the home decides whether it is absent. It was not built.

**Tried.** A replica with no room dropped another home's lane once every entry in it had expired. The simulator's judge stopped the marked test there, since a lane may be dropped only if its history or its files were lost. The rule is right: a drop takes the lane's last numbers and kept values too, and a full disk cannot fetch them again. The region could then serve none of those topics, where it now serves them with their lag. It was taken back.

**Test.** `ErasureTest#ofARegionWhoseDiskStaysFull`, marked as a known bug.
