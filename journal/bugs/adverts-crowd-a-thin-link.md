# Longer adverts took a thin link's room

**Found by** `RoutingTest.withNoWayRoundAThinLinkLagsAndIsNotCutOff`, before any release. Its lag rose from 17,824 ms to 18,074, past its limit of 18,000.

**Cause.** Each advert had grown by six bytes, for [mandates](lone-replica-poses-as-home.md) and for [expiry](../freeing-a-full-disk.md). On a link of 50 kB/s that comes out of the events' share.

**Fix.** The usual mandate is one byte, so an advert has grown by three.

**Also seen.** `PlanningTest.twoHomesBurstWhileEveryEgressIsCapped` failed with the longer adverts, and passes with these. That is chance and no cure: any change of size shifts what its seed draws. Over seeds 1 to 6 it broke one of its two limits for 2 seeds on 343fa51, and for 2 with the longer adverts. It belongs with the known slowness under a capped egress.

**Cost.** None.
