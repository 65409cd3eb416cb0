# Sick is not dead, and busy is not silent

A dead replica cost its region 0.1 s. One with a hung disk failed a third of all publishes with every
probe green, and a starved one was handed its lanes back every 2 s. Three meshes and the relay each
judged silence by their own clock, so a cold cluster took over hundreds of pullers that were only busy.

All runs here shared a 32-core machine with builds and other clusters, at a load average of 20 to 120.
Single runs differ by a factor of two, so only large gaps mean much.

## What counts as sick

[A later entry](judging-a-slow-host.md) replaced this section's rule.

A thread that hangs in `fsync` reports nothing, so the disk is timed from the core, by how long the
logs' synced positions stand still. The processor is timed by the gaps between turns. Both need no
I/O, so the simulator runs them. The judgement took three tries, on `bench/regions/trouble starved`:

| Rule | What happened |
|---|---|
| Any gap over 50 ms counts. A replica is excused while most neighbours stall too (040d082) | It passed the simulator and pauses by signal. At 120,000 events a second, turns that merely had much to do made the two healthy replicas sick. That excused the starved one, which ended up leading all 8 lanes: p99 9.6 s |
| Time that the thread spent running does not count, and a stall must be far worse than the median neighbour's (0fe1625) | The lanes moved. The starved replica, now with little to do, then lost less time than its neighbours, and was well again after 2.6 s |
| The same, but a sick replica is judged by its worst stall (a9d1ec4) | Kept. The lanes move in about 1 s and stay. It follows that stalls make at most half of a region sick |

Two wrong guesses. A replica with no neighbour compared itself with nobody, called itself sick, and
turned other regions' publishes away; now nobody is sick unless someone can do its work. And for a
while two replicas seemed unable to carry 120,000 events a second, at 0.7 core each. The benchmark's
24 busy loops were taking the whole session's scheduler weight from the other cores.

## Two connections, not one or three

With one, a vote would queue behind a catch-up or megabytes of forwarded publishes, unless the sender
kept a priority queue. A second connection gives that for nothing. Frames a second at one follower of
40, with four other homes, in the simulator:

| | Connections | Idle: in, out | Every lane busy: in, out |
|---|---|---|---|
| Three meshes (a8e2edc), with the links to other regions | 129 | 916, 871 | 2,775, 2,976 |
| Two, without the datagrams to other regions | 78 | 630, 630 | 2,661, 2,549 |

So keep-alives were never the cost. Under load the messages are 32 pullers' rounds and 8 leaders'
appends, and only a longer wait would make them fewer. Telling followers of each commit at once adds
about 470 a second, and spares a home's viewers up to 16 ms. The goals of 0.4 core at full load and
0.02 idle were not shown: 44 JVMs do not fit 8 cores, and an idle replica of three used 0.11 core a
minute after its start, at 320 wake-ups a second with a flat profile.

## No thread for consensus

Once compressing and applying had moved to workers, the core thread used 0.21 to 0.34 core at 120,000
events a second, and ten minutes of overload caused no election. So consensus stays on it. Two things
changed. Netty runs queued tasks for up to a second before it reads a socket; that is now 2 ms. And
turns are paced to one in 0.7 ms, after a burst of 16, which took the core thread from 0.28 to 0.23
core at 30,000 single publishes a second with no change in p99 (one run each). A region of 40 with
TLS, where a puller encrypts 39 copies a round, was not measured.

## A cold start

An earlier trial of the ahead-of-time cache looked only at the time to start. This one trains it on a
small cluster under load, so that it holds method profiles too. Each figure is one run's p99 in ms for
the first 5 s of `bench/regions/trouble cold`, in pairs that ran one after the other:

| | With the cache | Without |
|---|---|---|
| Before the workers | 655 | 1,622 |
| After | 881 | 631 |

The pairs disagree, so the gain under load is not proven. A gateway is ready about half a second
sooner. The cache takes 20 to 40 s and 70 MB, and fits one JDK build, so it is made by
`lantern prepare` at installation and not by every build.

A warm-up before `/readyz` was not built. The compiler works for some 20 s after load begins, so a
few seconds of made-up traffic would do little of that, and would lengthen every restart.
