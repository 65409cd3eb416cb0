# A nearly full replica kept viewers that it could not serve

**Found by** a model testing the core, as a regression of [the fix for full disks](healed-cut-stops-both-homes.md).

**How it showed.** With one of three down and one nearly full, the full one stayed ready. Its viewers got none of 960 events that a neighbour had, and were then reset.

**Cause.** Other homes' lanes stop when room is short, but readiness asked only whether most neighbours were better off.

**Fix.** A replica with a lane that has stopped for room, and goes on at a neighbour, is not ready and sends its viewers away.

**Cost.** One well replica may get all of a region's viewers.

**Test.** `CrowdedDiskTest#aReplicaWithNoRoomSendsItsViewersToANeighbourThatHasSome`.
