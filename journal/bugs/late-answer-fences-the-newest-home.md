# A late answer fenced the newest home for good

**Found by** seed 1571 of `faults`, at c3354949.

**How it showed.** A home of one replica was formed with `--accept-loss`, lost its disk, and was formed again. Its first answer to another region was held up for over 5 s. It arrived after that region had found the second tenure, and so counted as the later one. The working home was fenced.

**Fix.** An answer finds nothing new if another call has found a new tenure since its own was dialled. That call is closed, and a fresh one decides.

**Test.** `ReplacedHomeTest.aLateAnswerOfAWipedMachineDoesNotFenceItsNextHome`, and a mutant.
