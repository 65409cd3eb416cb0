# A home that is rebuilt while the other regions are down falls to the first feature level

**Found by** a model that was following the operator's guides on real processes. It showed in 2 runs of 2.

**Steps.**

1. Run two regions that have only ever had 0.6.0.
2. Stop one. Start the other's replicas on empty folders, and run `lantern form --accept-loss`.

**How it shows.** The home takes plain publishes. `writer`, `keep`, `join` and `/v1/revoke` get `not_ready`, with advice to finish an upgrade that never took place. So the revocations that the manual says to repeat in this very case cannot be repeated. If the other region stays up, all four work.

**Cause.** Empty folders start at the first level. `Upgrade.rise` needs the word of every listed replica, or of one that has already risen, and `lantern upgrade finish` gives no order while a replica is silent.

**Fix.** [Every process has level 3 from its start](../oldest-level.md), so all four work. Such a home still reaches level 4 only once it hears another region.

**Test.** `RebuiltLevelTest`.
