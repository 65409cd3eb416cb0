# A machine that was formed alone went on under the right file

**Found by** reading, and then shown on real processes by a tester, which is a model.

**How it showed.** A machine that its region could not reach was formed with a file that listed only itself. It then took up the right file with no restart. It acknowledged 10 of 10 publishes, and all were lost.

**Cause.** A sole voter that has heard none of its listed neighbours did not stand for election. One that already led was never asked.

**Fix.** It steps down too. An order to vouch lapses after 30 s, and would then have stopped the leader that it had let in, so the voter now remembers that order until it stops.

**Cost.** A region that grows from one takes no publishes from when it reads the new file until it hears a newcomer. The guide already says to start the newcomers first.

**Changed tests.** Five scenarios of `NonKeeperTest` and `OtherHistoryTest` needed a sole voter that leads beside neighbours which it has never heard, to see whether another region believes it. That state is the bug. They now reach it by vouching the neighbours gone, and assert what they did.

**Tests.** `FormationTest.norDoesItOnceItHasReadTheRightFileWithNoRestart`, and `aSoleVoterWhoseNeighboursAreVouchedGoneOutlastsTheOrder`.
