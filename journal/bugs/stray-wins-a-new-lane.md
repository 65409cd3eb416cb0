# A stray copy won the lanes of a region that had only just formed

**Found by** the simulator's `strays`, seed 9200059. A model first made the fault spare such regions, and another, reading that change, saw that it had weakened the test.

**How it showed.** Two sound replicas had joined a lane and held its first entry, but knew of no commit. The third was given the copy of a folder that had run apart. After a power cut, the lane went on from that folder's entries in a new epoch. No acknowledged event was at stake, since an event travels with word of the commit before it. But viewers would have got the drill's events, and a cursor from the first epoch a reset. It has not been shown on real processes, where that state lasts for milliseconds unless the power fails in it.

**Cause.** A rival is judged against what has committed, so the two saw none, and voted for the later term. The copy saw both as rivals and would have given way to either, but it could still stand, and sometimes stood first.

**Fix.** A suspect replica is a stray, and so does not stand, while most of its voters hold another history on disks that are not suspect. `Strays` strikes as it did before, and the judge is unchanged.

**Not chosen.** The judge could have excused lanes with no commit. But most disks were sound, so the promises allow no new epoch. The two voters could have refused a log that parts from their uncommitted entry, but a first leader's failure leaves just such logs, and the region would never form.

**What was left.** A stray that was not seen as a copy could still win such a lane, and any stray could win a lane that had yet to get its first entry.

**Second fix.** [Each formation has a root](../forming-on-an-order.md#telling-formations-apart), and a lane with no commit elects no log from another. The fear above was wrong for the first entry itself, which no sound replica can differ on.

**Test.** `StrayTest.norTheFirstRecoveryOfARegionThatHasJustFormed` and `norDoesOneThatLooksRebootedWinThat`; for empty lanes, `FormationTest.aStrayCopyWinsNoLaneThatItsRegionHasYetToForm` and the next. Each rule has a mutant.

**Cost.** Such a stray holds the lane up until an operator empties it.
