# A stray won a lagging voter over, and the two erased the current disk

**Found by** a model attacking [the first fix for strays](stray-folder-overwrites-region.md). A voter that had been down since before a backup met the drill of that backup while the third replica was out of reach. 24 of 24 events were then lost.

**Cause.** The drill's log went on from that voter's, so it saw no rival, copied it, and counted as having left the real history.

**Fix.** Unless the neighbour has a working leader, nothing is copied across a recovery whose term this replica never entered.

**Test.** `StrayTest.aVoterFromBeforeTheDrillIsNotWonOverToIt`.

**Cost.** An empty replica copies its home's lanes only once they have a leader.
