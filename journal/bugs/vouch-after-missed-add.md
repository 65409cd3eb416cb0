# `vouch` lost events if the survivor had missed an addition

**Found by** a model testing the operator's tools. A voter died as a third was added. Later the first lost its disk while the third was off. `vouch` went ahead with no `--accept-loss`, the epoch was kept, and 32 of 32 cursors were given out again.

**Cause.** [The rule for a missed addition](stale-voters-keep-the-epoch.md) looked only at the replicas that took part, and `vouch` had a count of its own without that rule.

**Fix.** Both use one count, in which a replica that is vouched gone is lost whether or not this log lists it.

**Cost.** With half of the voters lost, vouching for a newcomer that never voted takes `--accept-loss` too, and changes the epoch. Starting it on an empty folder does the same.

**Test.** `OtherHistoryTest.norDoesItIfTheAddedVoterIsVouchedGone`.
