# A subscription that opened just after its lag became unknown outlived a revocation

**Found by** the simulator's `revoking` world, in seed 8510086, one of 100 new ones.

**How it showed.** A cut-off gateway's replica was restored, so the gateway could no longer date its copy of a home. A token subscribed a millisecond later. When the cut healed, 19 s after that token's revocation, it got an event before the notice had arrived.

**Cause.** Open subscriptions end at once when the lag becomes unknown. But new ones went by a judgement that is made only in each tick. One that opened between the two was never ended.

**Fix.** The step that ends open subscriptions now bars new ones too.

**Test.** `RevokingTest.nobodyIsLetInAtTheMomentWhenTheLagBecomesUnknown`, with a mutant.

**Cost.** None.
