# A replacement that no region heard was never fenced

**Found by** a model that tested the fence on real processes.

**How it showed.** A home was formed with `--accept-loss` while it reached no region. The operator gave that site up, and formed the home at a third. When the second site's links came up, it stayed ready and acknowledged 143 events that were lost. `lantern status` said "No problems".

**Cause.** A region fences the tenures that it has found, and those that a new home names. Nobody had seen this one.

**Why it stayed open.** The region is called by an ordered tenure that it has never found, and that names no predecessor. It sees just the same if that is the newest home, formed out of reach, and its own file is stale. We looked for a fact that tells the two apart, and found only wall clocks.

**Fix.** The two need not be told apart if stopping can be undone. Such a home [stands aside](../../design/fence.md#standing-aside) until a region's file lists it. The price is that the newest home stops too, if it was formed out of reach, no region has its file, and an earlier replacement works. Its events could not have left it then.

We also weighed stopping whenever one region disagrees. One stale file would then stop both homes, so any region that lists a home keeps it going.

**Tests.** `ReplacedHomeTest.aReplacementThatNoRegionEverSawIsFencedOnceItIsReplaced` and `aHomeThatStoodAsideForAStaleFileGoesOnOnceThatIsPutRight`. The second sets `isMissingFromFiles`, which lets `FenceJudge` accept that the newest home stands aside. No random world sets it.
