# Two replicas on a drill's folders take publishes (partly open)

**Found by** the model that [kept the third from erasing itself](two-drill-folders-erase-the-real-one.md), by reading. The simulator then showed it.

**How it shows.** The two are a majority, so they acknowledge events that the real history lacks. If the real folder has been copied, it also gives way to them.

**Cause.** The three logs look the same after a drill as after a restore that the third has missed.

**Fix, for the usual way to make the mistake.** Two of three go on alone only if their markers prove their disks, so the drill must have run on the same machines since their last boot. Each path has its own marker, and the drill's stayed valid while the replica went on at another path. The rollback guard shows that: it has a file for each path. A marker now proves nothing if another path's file shares an epoch with its own, and was written later. The start counts as a reboot, so the two need a recovery, which the third refuses.

**Options.** The folder could count as suspect. But the real folder is the superseded one just after a drill, and a suspect folder gives way. One marker for each replica would make clusters that share a machine and their replicas' names void each other's.

**Test.** `OutnumberedTest.theTwoTakeNoPublishesIfTheirRollbackGuardsShowThatTheyHaveWorkedSince`, and two in `RollbackGuardTest`.

**Cost.** After a drill on a region's own machines, their next start counts as a reboot. If most of them restart together, all must be up.

## What is left

| Case | Why |
|---|---|
| The drill was the last thing to run on those two machines, or had another `CACHE_DIRECTORY` | They hold exactly what a real restore leaves, and two of three must work. Stopping on the third's word would let one old disk stop a home |
| The third's folder is a copy, and gives way | It holds just what a backup from before a real restore does |

Three tests in `OutnumberedTest` show those, and are marked `drill-folders-take-publishes`.
