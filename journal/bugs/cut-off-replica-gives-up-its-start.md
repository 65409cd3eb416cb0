# A replica that was cut off gave up a start that its neighbours had offered

**Found by** a model that tested [the fix for flawed copies](flawed-copies-dropped-together.md) on real processes. That fix caused it, and no release had it.

**How it showed.** A replica lost its oldest segments, and was cut off for about 10 s before it had been refilled. It then answered `expired` to young cursors that its neighbours served.

**Cause.** `CopySearch` gave up 5 s after the last offer had lapsed, if every neighbour had answered. "I have it" counted as such an answer.

**Fix.** A neighbour counts only if it lacks the start, or is heard now and cannot give it.

**Test.** `SharedFlawTest.aStartThatNeighboursHaveOfferedIsAwaitedThroughACut`.

**Cost.** That replica is not ready until the cut heals.
