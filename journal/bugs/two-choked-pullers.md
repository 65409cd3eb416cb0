# With most of a region's replicas choked, nothing moved to the rest

**Found by** a model that attacked the fix of [choked-puller-holds-region-back](choked-puller-holds-region-back.md).

**How it showed.** Two of a region's three replicas could each receive a sixth of the feed. They kept their lanes, and the third, which had no limit, fell ever further behind with them.

**Cause.** The plan takes the queue that most flows see for the link's, so it called the link full. A puller blamed itself only while the plan knew of no full link.

**Fix.** The rule of [two-thin-hosts](two-thin-hosts.md), turned round: a full link delays all who receive from it. While the plan calls a way full, a replica whose own flows on it have room and no queue tells its neighbours so. A puller that falls behind beside such a neighbour leaves the pulling to others. Those that are thin too follow, one round of 3 s after another.

On real processes the region then fell behind again, in one run of two. A thin replica dropped its finding at the first moment when one lane had no fit neighbour, so a stall of the sound replica undid it, as the simulator confirmed. It now goes on yielding to a neighbour that is sick, and for 5 s to none.

**Cost.** One small message after each status, only while the plan is contradicted. A replica of the previous release skips it and sends none, so it clears nobody. A policer with no queue may spare a replica that pulls nothing, which is then left its neighbours' lanes though the link is to blame.

**Later.** Those that yielded went on yielding after they were mended, [even to a replica that was choked in its turn](choke-moves.md).

**Test.** `ThinHostTest#orThroughTheOnlyOneThatReceivesEnough`, `#whichKeepsTheLanesThoughItStallsForAMoment`, and `#aThinLinkIsBlamedOnNoReplica` with and without a queue.
