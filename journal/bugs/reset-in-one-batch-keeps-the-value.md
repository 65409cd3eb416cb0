# A kept value that was reset in its own batch stayed on disk

**Found by** a model testing storage. `/v1/value` said that there was none, yet its text was in every region's checkpoints over 5 minutes later.

**Cause.** A batch first dropped the values that it replaced, and then added its own. So its resets never saw its own values.

**Fix.** It adds first, and then drops.

**Test.** `KeptValuesTest.soIsOneThatIsResetInItsOwnBatch`.

**What is left.** A value that 0.6.0 has already left in a checkpoint stays until its `keep` ends, or its topic has another event or reset.

**Cost.** None.
