# A newcomer's marked copy stopped a region of one

**Found by** a model attacking [the first fix for strays](stray-folder-overwrites-region.md), which caused it. A newcomer had been tried out alone, and was marked as restored. When it started, the region's only voter stopped leading.

**Cause.** Any rival with as many voters counted, though a copy cannot commit without a recovery.

**Fix.** A copy stops only a replica that has fewer voters than it has.

**Test.** `StrayTest.aCopyThatRanAloneDoesNotStopARegionOfOne`.

**Cost.** If the newcomer is not marked, one voter stands against one, and both stop until one is started on an empty folder.
