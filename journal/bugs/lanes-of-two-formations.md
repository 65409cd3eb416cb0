# A lane had no leader beside a copy from another formation

This covers `lanes-of-two-formations` and `stray-holds-up-forming`.

**Found by** the simulator, most lately in seed 649 of `faults` at b0444118.

**How it showed.** A home of two came back on backups of two formations. The later backup had only the first lane. That lane worked, and the second never had a leader.

**Cause.** The older copy gave way in the first lane, since it met a leader there. In the second lane its neighbour was empty, and an empty lane gives no vote to a log of another formation. The older log refused the empty one in turn.

**Fix.** When one lane of a copy gives way to another formation, so does each of its other lanes of that root, if it is suspect too and every neighbour has said that it has no entry there.

**Wrong guesses.** The seed was first blamed on the fixes to the hold, which were taken back for it. They had only shifted its timing. A rule that drops any suspect lane whose root is not a working lane's was rejected: a region can rightly hold lanes of two roots, and a later restore would then lose one.

**Tests.** `FormationTest.aHomeOfTwoRecoversFromBackupsOfTwoFormations`, and `aStrayCopyWinsNoLaneThatItsRegionHasYetToFormAndHoldsNoneUp`. The second replaces a test that required the lane to stay empty, which was the fault. It now requires that the lane works, in an epoch that is not the stray's.

**Cost.** None. A folder that only looks rebooted still waits for an operator, as does a copy that crashes between two lanes. Both keep their data.

## Seed 1366

That seed failed beside 649, with "a cursor has an epoch of its lane". The fault was the judge's. A new home's first entry was committed only by the next epoch's leader. Another region copied just that entry, and told a watcher, truly, that the topic was unused as of it. The judge had recorded only the newer epoch. It now records both, in order, and holds each to its own entries.

## A copy that gave way while a neighbour was out of reach

**Found by** a seed of `columns`. A home was lost again and again, and was left with one lane that worked and one that never had a leader.

**Cause.** A copied folder gives up its other lanes of a lost formation only if every neighbour has said that it lacks them. That was asked once, as the first lane gave way. With a neighbour out of reach just then, the folder kept lanes of two formations for good. Its neighbours would neither take the old lane nor start a new one beside it.

**A wrong fix.** At first each tick gave up every lone copy whose root was not that of a working lane. A second reader saw that this erases sound lanes, when a home of several roots is restored from one backup.

**Fix.** It is asked again at each tick, only for the root that has given way here, and while a lane of another root works. A restart forgets that root, and the lane then waits with its data.

**Test.** `FormationTest#aCopyOfAnEarlierFormationGoesThoughANeighbourWasOutOfReach`.
