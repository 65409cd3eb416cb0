# A new `write_only` region kept a home, if it started before the others had its file

**Found by** a model that was testing [the stamped orders](tied-counts-hide-an-order.md) just after they were built, on real processes.

**How it showed.** An order had once lifted a home's list. The new region learnt that order, and served the home.

**Cause.** A record with no list was taken to admit every region, even one that it had never heard of.

**Fix.** A record admits only regions that it lists. [What is in force](../../design/settings.md) has the rules.

**Test.** `PeerRecordsTest.anOrderFromBeforeARegionWasListedDoesNotAdmitIt`.

**Cost.** None.
