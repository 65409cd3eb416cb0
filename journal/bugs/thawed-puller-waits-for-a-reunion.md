# A puller that thawed took its lane back, and did not pull for 3 s

**Found by** a model that paused pullers for 4 s on real processes. It showed in 4 of 10 thaws. Nothing was lost.

**Cause.** The thawed puller heard from the home that another side of its region was being fed, before its neighbours' links were up again. That starts a wait of 3 s, so that it meets the other side's puller first. It met that one at once and outranked it, so the other resigned, and the wait ran on. Until hosts were judged by the time that they withhold, a pause made it sick, which probably hid this.

**Fix.** The wait ends once the replica is no longer outranked, and hears another puller or all its neighbours.

**Wrong guess.** The link's new rule for sessions was suspected, since five thaws without it had no stall.

**Test.** `HeavyCopyTest#aPullerThatThawsTakesItBackWithNoLongGap`. It fails on the former code, at 2,971 ms, only when the home is nearer than the neighbours are slow to reconnect. On real processes, with the fix, 16 pauses had no such stall.
