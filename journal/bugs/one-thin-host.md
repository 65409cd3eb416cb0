# One replica with a thin uplink left other regions ever further behind

**Found by** a model that recorded clients' requests under network faults.

**How it showed.** With one of Lisbon's three replicas capped at 2 Mbit/s of a feed of 12, other regions were 34 and 43 s behind after 45 s, and nothing moved.

**Cause.** Plans choose between regions, and rightly leave out a flow that queues alone. Nothing chose between a region's replicas.

**Fix.** A puller [watches its own flow](../../design/relay.md#a-replica-that-is-thin-or-out-of-reach). If the lane falls behind on it for 3 s and the plan knows of no full link, one of the two machines is thin. If the sender's neighbour meets no queue it is the sender, and the lane moves to another replica there.

**Cost.** Lanes are 2 to 4 s late before they move. They stay away for 10 minutes even if the fault is mended, and are late again then if it is not.

**Test.** `ThinHostTest#aFeedLeavesItsHomeThroughTheOtherReplicas`, `#aFeedLeavesARegionOnADetourThroughTheOtherReplicas` and `#aThinLinkIsBlamedOnNoReplica`.
