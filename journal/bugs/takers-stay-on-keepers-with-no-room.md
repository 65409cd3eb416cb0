# Takers stayed on keepers that had stopped for room

**Found by** a model attacking the fix of [healed-cut-stops-both-homes](healed-cut-stops-both-homes.md), which caused it. It was never released.

**How it showed.** Another program nearly filled seven of a column's eight disks. Viewers on well replicas of the other column fell 30 s behind on some boards, and were reset.

**Cause.** A keeper that had stopped at the floor went on offering its lanes. A taker whose source and spares were all such keepers saw nothing better to move to.

**Fix.** A keeper with no room offers no slices of a lane that a fit neighbour has more of. If no neighbour is fit it goes on, since a stale copy is better than none.

**Test.** `SmallDiskTest#aKeeperWithNoRoomOffersNoSlicesWhileANeighbourHasMore`.

**Cost.** The keepers that have room carry all of the column's takers.
