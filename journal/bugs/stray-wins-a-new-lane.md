# A stray copy won the lanes of a region that had only just formed (partly open)

**Found by** the simulator's `strays`, seed 9200059. A model first made the fault spare such regions, and another, reading that change, saw that it had weakened the test.

**How it showed.** Two sound replicas had joined a lane and held its first entry, but knew of no commit. The third was given the copy of a folder that had run apart. After a power cut, the lane went on from that folder's entries in a new epoch. No acknowledged event was at stake, since an event travels with word of the commit before it. But viewers would have got the drill's events, and a cursor from the first epoch a reset. It has not been shown on real processes, where that state lasts for milliseconds unless the power fails in it.

**Cause.** A rival is judged against what has committed, so the two saw none, and voted for the later term. The copy saw both as rivals and would have given way to either, but it could still stand, and sometimes stood first.

**Fix.** A suspect replica is a stray, and so does not stand, while most of its voters hold another history on disks that are not suspect. `Strays` strikes as it did before, and the judge is unchanged.

**Not chosen.** The judge could have excused lanes with no commit. But most disks were sound, so the promises allow no new epoch. The two voters could have refused a log that parts from their uncommitted entry, but a first leader's failure leaves just such logs, and the region would never form.

**What is left.** A stray that is not seen as a copy can still win such a lane. The same rule for sound disks would stop a region whose replicas all hold different histories, where the latest now wins.

**Test.** `StrayTest.norTheFirstRecoveryOfARegionThatHasJustFormed`, with a mutant. `norDoesOneThatLooksRebootedWinThat` is marked.

**Cost.** None known: such a copy already gave way to those voters.
