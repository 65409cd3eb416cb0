# A machine that is formed alone acknowledges publishes that its region never gets

This bug is open. It is what is left of [an earlier one](stray-before-it-meets-a-neighbour.md).

**Found by** a model reading the fix for strays.

**How it shows.** An operator runs `lantern form` on one machine, with a config file that lists only that machine, while its region cannot reach it. It acknowledges its own clients' publishes, even after a restart with the right file. They are lost when its region reaches it.

**Cause.** It reads [the same bytes](../histories-that-look-alike.md) as a new region of one, and then as one that is about to grow.

**Tried.** A lane's only voter, if its voters had never changed and its file listed others, stood for election only once it reached one of those, or they were vouched gone. The marked test then passed. It was taken back for two reasons:

- It stops a sound home. `OtherHistoryTest#aHomeOfOneIsBelievedThroughEveryStepOfGrowingAndShrinking` failed: a region of one that restarts with the new file takes no publishes until a newcomer runs. The guide gives out the file first.
- It mends little. The machine still acknowledges with its own file, and with the right one if it reads that without a restart. Once its neighbours reach it, the roll call stops it anyway.

**Test.** `FormationTest#aMachineThatIsFormedAloneAcknowledgesNothingThatItsRegionLacks`, marked as a known bug.
