# Mended replicas go on yielding to one that is now choked

This bug is open.

**Found by** a model testing the fix of [two-choked-pullers](two-choked-pullers.md).

**How it shows.** Two of a region's three replicas receive too little, leave their lanes to the third, and are mended. Then the third alone is choked. It keeps all 8 lanes, and on real processes the whole region was 120 s behind after 130 s. No event is lost. Without the first fault, the lanes move within 10 s.

The last release moves no lane, so it lags under both faults. But its choked replica pulls 2 lanes of the 8, and now all topics lag.

**Cause,** from reading. A replica that yields says `UNFED` for 10 minutes. So `ThinEnd.yieldsTo` on the third finds no fit neighbour and drops its finding. It stays fit, and the others go on yielding to it until their findings are 10 minutes old. A region of two should need only one earlier choke, which was not run.

**Idea,** not tried. Let a newer finding outrank an older one.

**Test.** `ThinHostTest#orThroughThoseThatReceivedTooLittleBefore`, marked as a known bug. The mended replicas are 19.5 s behind after 20 s. Without the first fault it passes.
