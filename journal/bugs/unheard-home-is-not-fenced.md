# A replacement that no region heard was never fenced

**Found by** a model that tested the fence on real processes.

**How it showed.** A home was formed with `--accept-loss` while it reached no region. The operator gave that site up, and formed the home at a third. When the second site's links came up, it stayed ready and acknowledged 143 events that were lost. `lantern status` said "No problems".

**Cause.** A region fences the tenures that it has found, and those that a new home names. Nobody had seen this one.

**Why it stayed open.** The region is called by an ordered tenure that it has never found, and that names no predecessor. It sees just the same if that is the newest home, formed out of reach, and its own file is stale. We looked for a fact that tells the two apart, and found only wall clocks.

**Fix.** The two need not be told apart if stopping can be undone. Such a home stands aside until a region's file lists it. The price is that the newest home stops too, if it was formed out of reach, no region has its file, and their files list an earlier replacement.

We also weighed stopping whenever one region disagrees. One stale file would then stop both homes, so any region that lists a home keeps it going.

**What the first fix missed.** A region named the listed home only while it heard it. A model that tested on real processes cut that link, and the abandoned home, which had the same ids, took it. The region reset its viewers into that history, and 6 to 75 of its publishes were lost, in 7 runs of 7. A region now names a silent home too, and two of those runs were repeated with no loss. What happens before the abandoned home is told was [fixed later](abandoned-home-takes-publishes.md).

Seeds 1610 and 1860 of `faults` then had a listed home stand aside just after it was formed or restored. So a silent home is named only to a caller that works, and a home has 5 s to be dialled first.

Another model read the rule, and found that a sound home would stand aside for one stale file whenever the regions that list it fell silent. A replica now keeps that it was found. `aHomeThatWasFoundGoesOnWhileOnlyAStaleRegionIsInReach` tests that. It also noted that a restored backup which first hears a region that missed the order must be marked again.

**Tests.** `alsoWhileItsSuccessorIsSilent`, `ReplacedHomeTest.aReplacementThatNoRegionEverSawIsFencedOnceItIsReplaced` and `aHomeThatStoodAsideForAStaleFileGoesOnOnceThatIsPutRight`. The last sets `isMissingFromFiles`, which lets `FenceJudge` accept that the newest home stands aside. No random world sets it.
