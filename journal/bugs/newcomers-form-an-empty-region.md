# Two newcomers formed an empty region, and erased its only voter

**Found by** a model following up leads from the code. A region of one was growing to three when its voter went down, and `vouch --gone` named that voter.

**Cause.** An empty log takes the whole config file for its voters, so the newcomers counted themselves as two of three.

**Fix.** [The rule for `vouch`](known-5-vouch-loses.md) covers it: empty and gone disks are all of them. If the operator insists, the old voter keeps its data when it returns, and is [refused as a stray](../ranking-histories.md).

**Test.** `VouchTest.newcomersDoNotFormARegionWithoutItsOnlyVoter`.

**Cost.** To form a new region without one of its machines takes `--accept-loss`.
