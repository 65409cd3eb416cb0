# A region's only disk stays full while it copies more than it can hold

This bug is open.

**Found by** the simulator, in seed 730058 of `small-disks`. It was not tried on real processes.

**How it shows.** A region of one replica loses its disk. Another home has meanwhile held more events for it than the new disk has room for. The disk fills and stays full, so the region's own publishes are refused. A replica that returns with its old disk frees itself, and so does one whose source has never trimmed its log.

**Cause,** from reading. A copy that began with a snapshot reports nothing as received until it is whole. So nothing expires, no room is freed, and the copy never becomes whole. By the code, that ends with `max_hold`.

**Not built.** The copy could report what it has. But its region's viewers cannot read that yet, so events that they are owed would expire.

**Test.** `SmallDiskTest#soDoesOneThatStartsOnAnEmptyDiskAndCannotHoldWhatWasKeptForIt`, marked as a known bug.
