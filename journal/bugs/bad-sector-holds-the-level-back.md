# A bad sector in one identity file held the feature level back (fixed)

**Found by** 2 of 200 `columns` seeds, in which no home ever gave out [a seal](../seals.md). It was never released.

**Cause.** A replica stores a new level in both copies of its identity, and writes the sound copy last. To learn which that was, it read the first, and gave up when the read failed. A bad sector fails every read until it is written again, so that replica never stored the level, and the whole cluster waited for it.

**Fix.** A copy that cannot be read counts as damaged, and is written first.

**Test.** `FeatureLevelTest.aBadSectorInOneReplicasIdentityDoesNotHoldItBack`.
