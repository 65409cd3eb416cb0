# A long time with no leader used up another region's hold

**Found by** a model reading [the rule that ends a hold](thin-link-holds-for-ever.md). No release has it.

**How it showed.** In the simulator, a home had no majority for longer than `max_hold`. As it came back, a region stopped receiving. An event that was published afterwards expired before that region had lacked it for `max_hold`.

**Cause.** The first entry that a region lacks was aged from when it was written. One that was written as the majority went could not be sent until it committed, so the region seemed overdue at once.

**Fix.** `Arrears` ages it from the first entry that was written after its commit.

**Cost.** A hold is about 100 ms longer. It was not run on real processes.

**Test.** `SlowRegionTest#aLongTimeWithNoLeaderDoesNotUseUpTheHoldOnWhatFollows`.
