# A replacement that no region heard is never fenced

**Open**, as `unheard-home-is-not-fenced`.

**Found by** a model that tested the fence on real processes.

**How it showed.** A home was formed with `--accept-loss` while it reached no region. The operator gave that site up, and formed the home at a third. When the second site's links came up, it stayed ready and acknowledged 143 events that were lost. `lantern status` said "No problems".

**Cause.** A region fences the tenures that it has found, and those that a new home names. Nobody had seen this one.

**Why it is not fixed.** The region is called by an ordered tenure that it has never found, and that names no predecessor. It sees just the same if that is the newest home, formed out of reach, and its own file is stale. To fence the caller would then stop the sound home for good. Only wall clocks tell the two apart, and [those were rejected](../fencing-a-replaced-home.md#which-of-two-tenures-is-the-later). A fix needs a fact from the operator, such as an order that names the tenure to end.

**Test.** `ReplacedHomeTest.aReplacementThatNoRegionEverSawIsFencedOnceItIsReplaced`, which is marked.
