# A few stale replicas of one column stayed ready in a dead epoch

**Found by** a model testing the core, on 19 real processes.

**How it showed.** Four replicas of 16, all in one column, were down while a home was rebuilt, and returned while it was cut off. Each was ready, and reset 11 of 24 young cursors into the lost history.

**Cause.** [The rule for stale replicas](gateway-stays-with-stale-replica.md) counted only a lane's keepers, and these were half of them.

**Fix.** Once any keeper shows a later epoch, the other columns count too. A neighbour there counts if one of its lanes of that home is dated nearer to the later epoch than to this one.

**Not chosen.** Comparing dates across lanes with no such keeper. Each lane draws its own epoch, so a column whose lanes formed a second earlier would stop serving whenever the home was cut off.

**Cost.** Those replicas take no clients until they hear the home. If every keeper of a column is stale, or half of the region, they go on as before.

**Test.** `StaleKeepersTest`.
