# A starved replica takes 10 s or more to send its viewers away (open in part)

**Found by** [benchmarks of a slow host](../judging-a-slow-host.md#what-is-left), which did not find the cause.

**How it shows.** One of three replicas shares one core with busy loops, under 10,000 events a second and with 300 viewers. On real processes:

| Busy loops | Not ready after, s | First viewer closed, s | Nine in ten closed, s | Their worst lag, s |
|---|---|---|---|---|
| 36 | 5.2 | 5.6 | 8 | 2.2 |
| 60 | 4.7 | 5.4 | 14 | 11.2 |
| 60 | 5.1 | 10.7 | 14 | 10.8 |

**Cause.** The judgement is not what starves. It takes about 5 s in each run, of which 2.2 s are the proof that keeps a single pause from moving viewers. The rest is the process standing still. In the second run, a log of safepoints showed collections of 2.6 and 2.9 s, against 3 to 12 ms as a rule before. Each outlasted the neighbours' connections, and a replica that hears no neighbour sends nobody away until it does again.

**Fix.** A quicker proof for all would move the viewers of a replica that has paused once and is catching up. A starved one differs in that its work still waits between pauses, and it goes on losing ground. Its proof now takes as little as 0.5 s in place of 2. A replica that is behind also keeps its neighbours' last figures while its own pauses cost it its connections. So it stays unready, and goes on sending viewers away.

**What is left.** No thread can close a socket during a pause. The replica needs about 0.93 s of running after its first one, and a second pause within that time adds its whole length. With endless pauses of 2 to 4 s, viewers began to go 0.9 s after the first pause on six seeds of nine, and 3.1, 3.7 and 4.7 s after it on the others.

**Test.** `SlowHostTest#soDoesOneThatHardlyRuns` has that scene. It stays marked, since one seed misses its 4 s. `#oneSecondOfRunningIsEnoughForThat` and `#andItIsNotReadyAgainWhileItIsFarBehind` hold what was mended.
