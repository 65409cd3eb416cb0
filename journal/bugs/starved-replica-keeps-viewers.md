# A starved replica takes 10 s or more to send its viewers away (open)

**Found by** [benchmarks of a slow host](../judging-a-slow-host.md#what-is-left), which did not find the cause.

**How it shows.** One of three replicas shares one core with busy loops, under 10,000 events a second and with 300 viewers. On real processes:

| Busy loops | Not ready after, s | First viewer closed, s | Nine in ten closed, s | Their worst lag, s |
|---|---|---|---|---|
| 36 | 5.2 | 5.6 | 8 | 2.2 |
| 60 | 4.7 | 5.4 | 14 | 11.2 |
| 60 | 5.1 | 10.7 | 14 | 10.8 |

**Cause.** The judgement is not what starves. It takes about 5 s in each run, of which 2.2 s are the proof that keeps a single pause from moving viewers. The rest is the process standing still. In the second run, a log of safepoints showed collections of 2.6 and 2.9 s, against 3 to 12 ms as a rule before. Each outlasted the neighbours' connections, and a replica that hears no neighbour sends nobody away until it does again.

**Why it is not fixed.** No thread can close a socket during such a pause. A quicker proof would also move the viewers of a replica that has paused once and is catching up, which `SlowHostTest#norAfterAPauseOrASplitFromWhichItCatchesUp` forbids. No change was tried. One that might help is to send all viewers away at once, and not a sixth at a time, when they are seconds behind.

**Test.** `SlowHostTest#soDoesOneThatHardlyRuns`, marked. It shows the late start, 5.6 s against the 4 s that a merely slow replica is held to, and not the closing of sockets.
