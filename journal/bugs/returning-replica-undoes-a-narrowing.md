# An older order to widen beat a later narrowing by 0.6.0

**Found by** a model that was testing [the stamped orders](tied-counts-hide-an-order.md) just after they were built, on real processes.

**How it showed.** During an upgrade, one replica stamped a widening and went away. The rest, on 0.6.0, narrowed the list, were upgraded, and shortened `retention`. When that replica returned, the list widened everywhere.

**Cause.** The count of narrowings was ignored for a record with any stamp that the other lacked, even that of `retention`.

**Fix.** Only a home's stamp can account for a narrowing. A learnt order also widens no list against the replica's own file. [What is in force](../../design/settings.md) has the rules.

**Test.** `PeerRecordsTest.aNarrowingOfTheLastReleaseOutranksAnEarlierStampedWidening`.

**Cost.** None.
