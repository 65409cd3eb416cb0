# A restart on a full disk gave away the write-ahead log's room

**Found by** a model testing the core, as a regression of [the fix for full disks](healed-cut-stops-both-homes.md).

**How it showed.** While another program kept the disks full, a restarted replica could no longer vote, and lanes stayed without leaders.

**Cause.** A folder that was opened with no room cut its write-ahead log down, to rescue folders that an older release had filled. The other program took that room.

**Fix.** It does so only if no reserve is left, as in those folders.

**Cost.** None known.

**Test.** `CrowdedDiskTest#aRestartKeepsTheRoomOfTheWriteAheadLog`. It checks the room alone: the simulator's journals are too small to last through an election on a disk that stays full.
