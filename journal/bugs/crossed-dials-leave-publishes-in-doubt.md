# Publishes got 504 as the feature level rose

**Found by** `scripts/upgrade-run`. Two requests got `outcome_unknown` half a second after the level rose. Nothing was lost.

**Cause.** At that level, publishes move to connections of their own. Usually the higher id waits 600 ms before it dials, but that wait had run out long before the level rose. So both ends dialled at once. The higher one sent publishes on its own connection, and then both kept the other.

**Fix.** Only the lower id dials these connections, so no two dials cross. If it cannot reach the neighbour, publishes use the connection for copies, as they did before. Starting the wait again would only have made a crossing rarer, since replicas learn of the level at different times.

**Test.** `FeatureLevelTest#noPublishIsLeftInDoubtAsItRises`. Without the fix, 32 to 38 of its 16,800 events were not acknowledged in each of three seeds.
