# Gateways moved to a machine that ran apart, and acknowledged events that were lost

**Found by** a model testing the core.

**How it showed.** One replica of three was rebuilt on an empty folder, with a config file that listed only itself. It had no gateways, so they moved to it as the least crowded. It acknowledged 552 to 864 of 2,880 events, which the region never had. 0.4.0 does the same.

**Cause.** [Other regions check](lone-replica-poses-as-home.md) on whose behalf a replica speaks. Takers did not.

**Fix.** A replica's status gives its file's count of the region, its voters and its epoch. A gateway uses a link only once those are most of the voters that it last heard of, or are of the same epoch.

**Wrong guesses.** Comparing with the taker's config file would cut gateways off from a region of one that is growing, and from one that has shrunk. Comparing voters alone would strand a gateway that missed a shrink.

**Cost.** A gateway that starts with a file in which the region is at least twice as large as in a replica's does not use that replica. The manual already has replicas restarted first when a region grows. A gateway whose region goes back to a backup from when it had half the voters must be restarted. A replica of 0.4.0 says nothing, and is used as before. A gateway that has just started still cannot tell [a stray with today's file](stray-before-it-meets-a-neighbour.md) that has met no neighbour.

**Test.** `StrayTest#aGatewayDoesNotTakeItForTheRegion` and `#butItFollowsARegionThatShrankToOneWhileItWasCutOff`.
