# A disk that another program crowded for long frees itself late

This bug is open. It is what [reserve-lost-to-other-program](reserve-lost-to-other-program.md) left.

**Found by** a model writing a test for a line of the known issues.

**How it shows.** In the simulator, another program took every free byte for 8 minutes and then stopped. The home was still full 5 minutes later, and well after 12.

**Cause.** A trim needs a checkpoint, which needs room. The reserve is given up after 1, 3, 7, 15 minutes and so on, so the wait can be as long again as the crowding was.

**Not built.** While the program writes, no fix is possible, since it takes whatever is freed. Afterwards one block could be given up each minute, and more if that stayed free. Lantern's own failing writes take such a block too, so that was not tried.

**Test.** `CrowdedDiskTest#aHomeIsSoonWellAfterAProgramHasWrittenForLong`, marked as a known bug.
