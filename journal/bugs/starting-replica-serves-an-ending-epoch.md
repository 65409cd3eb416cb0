# A starting replica served an epoch that its home was about to end

**Found by** the audit's `restored-epoch`, with seed 110127 on a saturated machine.

**How it showed.** Two of a home's three disks went back to copies, and all three replicas started together. The one with the sound disk became ready 0.8 s before the recovery, and gave 31 answers in the old epoch. The events were right, and their readers were then reset.

**Cause.** With no leader for 3 s after its start, a replica serves what it has, unless its own disk is a copy. It did not look at its neighbours' disks. A copy had a second way in: once elected it is no longer suspect, so it became ready if it then lost its neighbours before the new epoch had committed. `UpgradeClusterTest` had met that once.

**A wrong guess.** The recovery's wait for other regions looked like the cause, since the home was cut off. A scenario of that passed: the sound replica's wait ends before it may become ready.

**Fix.** A leaderless replica also stays in its start while it hears that most voters' disks are copies, or while its log ends in an epoch that has not committed.

**What is left.** A sound replica that has not heard most of the copies cannot tell this from a lost majority, in which it must serve. The logs do not say whether this one had heard both: the second had run for about 1.2 s. Nor does a replica that was already serving stop.

**Test.** `RestoreTest#aSoundReplicaThatStartsBesideSlowCopiesWaitsForTheNewEpoch` and `#soDoesACopyThatIsCutOffBeforeItsNeighboursHaveStoredThatEpoch`. Each has a mutant.
