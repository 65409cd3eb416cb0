# A stray still fed other regions

**Found by** a model attacking [the first fix for strays](stray-folder-overwrites-region.md). An empty replica of another region copied a stray that already said so in `/readyz`, delivered its events, and reset young cursors twice.

**Cause.** Only consensus and the copying within the home heeded rivals.

**Fix.** A replica whose history is in doubt offers that lane to no other region.

**Test.** `StrayTest.aStrayFeedsNoOtherRegion`.

**Cost.** None measured. A stray that has yet to meet a neighbour does not know, and an empty replica has no copy to hold it against.
