# A newcomer took its neighbours' lanes after 15 s

**Found by** a model that wrote a test for what [an earlier fix](newcomer-second-copies.md) had left.

**How it showed.** A new replica ran for over 15 s before its neighbours had the file that lists it. It then claimed every lane beside their pullers.

**Wrong guess.** That events then entered the region twice. With the simulator's count of pullers switched off, that test had no second copy: the home refused the newcomer, as the smaller side of a split. A sender that had not yet heard the larger side would not have.

**Cause.** The newcomer asked other regions about its own only once it had taken the duty.

**Fix.** From 13 s on, it reports its side as a puller would. It takes no lane while other regions answer that a better side has it, and none of its own home's while that is so of any other.

**Cost.** None measured. If the neighbours die later, it pulls within 5 s.

**Test.** `NeedlessCopiesTest#thoughANewReplicasNeighboursLackItsFileForLong`, and `NewcomerPullTest#orMayDieMuchLater`.
