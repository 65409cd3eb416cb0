# A starved replica takes 10 s or more to send its viewers away

**Found by** [benchmarks of a slow host](../judging-a-slow-host.md#what-is-left), which did not find the cause.

**How it shows.** One of three replicas shares one core with busy loops, under 10,000 events a second and with 300 viewers. On real processes:

| Busy loops | Not ready after, s | First viewer closed, s | Nine in ten closed, s | Their worst lag, s |
|---|---|---|---|---|
| 36 | 5.2 | 5.6 | 8 | 2.2 |
| 60 | 4.7 | 5.4 | 14 | 11.2 |
| 60 | 5.1 | 10.7 | 14 | 10.8 |

**Cause.** The judgement is not what starves. It takes about 5 s in each run, of which 2.2 s are the proof that keeps a single pause from moving viewers. The rest is the process standing still. In the second run, a log of safepoints showed collections of 2.6 and 2.9 s, against 3 to 12 ms as a rule before. Each outlasted the neighbours' connections, and a replica that hears no neighbour sends nobody away until it does again.

**Fix.** A quicker proof for all would move the viewers of a replica that has paused once and is catching up. A starved one differs in that its work still waits between pauses, and it goes on losing ground. Its proof now takes as little as 0.5 s in place of 2. A replica that is behind also keeps its neighbours' last figures while its own pauses cost it its connections. So it stays unready, and goes on sending viewers away.

**The second fix.** No thread can close a socket during a pause. The replica needed about 0.93 s of running after its first one, and a second pause within that time added its whole length. With endless pauses of 2 to 4 s, viewers began to go 0.9 s after the first pause on six seeds of nine, and 3.1, 3.7 and 4.7 s after it on the others.

Most of that time was spent telling a starved host from one that had paused once, by waiting 0.6 s for an average to fall. But after a single pause the workers run at once. So a starved host whose worker has not finished one task while the core thread ran for 200 ms now needs no such wait. **A process that never runs for half a second between pauses still sends nobody away.** This was not run on real processes.

**Test.** `SlowHostTest#soDoesOneThatHardlyRuns` has that scene. It passes at three shifts of its seed. `#oneSecondOfRunningIsEnoughForThat` and `#andItIsNotReadyAgainWhileItIsFarBehind` hold what was mended.
