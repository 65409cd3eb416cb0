# An upgrade repeated a narrowing that had been taken back

**Found by** a model that was testing [the stamped orders](tied-counts-hide-an-order.md) just after they were built, on real processes.

**How it showed.** With one replica upgraded, a list was narrowed by an order. The replicas on 0.6.0 then widened it by their files. Each narrowed it again as it was upgraded.

**Cause.** They had carried out the order without its stamp, so it looked like one that they had missed.

**Fix.** A record with no home's stamp, that has counted as many narrowings, keeps the regions that it and its file allow. [What is in force](../../design/settings.md) has the rules.

**Test.** `PeerRecordsTest.anUpgradeRepeatsNoNarrowingThatTheLastReleaseHasSinceTakenBack`.

**Cost.** Between records of 0.6.0, tied counts can still hide an order from a replica whose file is stale too.
