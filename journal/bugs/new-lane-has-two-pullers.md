# Neighbours that get a lane at the same moment both took it

**Found by** `scripts/simulate 18 1 residency`, at `2f829f6e`. Later changes shifted that seed's timing, and it passes again.

**How it showed.** A home's residency widened, and two replicas of the admitted region took that up 18 ms apart. The simulator then counted two pullers of one lane.

**Cause.** Seed 960100 of `settings` showed it again, with 12 ms between the two. A replica waited for its neighbours after its own start, but not after a lane's. Neither status listed the lane yet, so each took itself for the only keeper.

**Tried first, and not kept.** A replica left a lane that was added while it ran free for 250 ms. That seed then passed. But a scenario in which three replicas get a lane together passed with and without the wait. And on a later build, `residency` seeds 18 and 27 broke "no list widens before an order" with the wait, and passed without it. That could not be repeated, since neither that build nor its wait was kept. With the wait written again, seeds 18, 27 and 18 others that change the lists passed at `cd7f58f7`, and ten of them at `92bc5d30`. `3fd566a3` soon afterwards mended that very check, which had counted an assumed record as an order that was carried out. That is only a guess at the cause.

**Fix.** That same wait, in `Duty`. It costs 250 ms once, and only for a lane that is added while the replica runs.

**Test.** `NewLaneTest` counts pullers after every turn, over 20 seeds. It fails at once without the wait. Its first form passed without it too: under an order, replicas take a list up as much as 2 s apart. So it now gives them the lane at one moment, over 10 ms links.
