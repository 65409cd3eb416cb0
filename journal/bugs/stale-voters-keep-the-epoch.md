# A voter that missed a change of members hid the loss of most disks

**Found by** a model following up leads from the code. A voter died just as a third was added, and the other two later lost their disks. The home recovered in the same epoch, and gave 29 of 29 cursors out again.

**Cause.** The survivor counted suspects among the two voters that its own log knew of. One of two is no majority.

**Fix.** Half of the voters are enough if a replica that is no voter is suspect too, since it may have been added. A removal has the same gap, and is closed at the other end: it commits only once most of the former voters hold it as well.

**Test.** `OtherHistoryTest.aVoterThatMissedAnAdditionDoesNotHideTheLossOfMostDisks` and `norCanHalfOfTheVotersMissARemoval`.

**Wrong guesses.** A new epoch whenever half are suspect is simpler, but would reload every viewer of a region of two that replaces a disk.

**Cost.** A needless epoch if half of an even number of voters lose their disks while a newcomer waits to be added. If the second of two voters dies at the moment of its removal, publishing waits until it is started again, on an empty folder if need be.
