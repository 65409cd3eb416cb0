# Judging a slow host

## The problem

[The first health check](sick-is-not-dead.md) counted gaps of over 50 ms between turns, less four times
the processor time that the thread got. A host that shares its cores never pauses that long, and a
thread with a quarter of a core passed for busy. So one such host in 40 kept a lane, and took the
region's p99 from 0.1 s to between 3.6 and 8.5. When it was found, it got the lane back as soon as it
stopped pausing. And a sick replica told its neighbours its *worst* stall for all its probation, so in
a region of three one old stall excused the next replica's.

The trial below is a region of three, each on two cores of an 8-core machine, at 90,000 events a
second. One shares each core with six busy loops. The figure is the p99 of the other two's viewers,
from 5 s on.

## The signal

| Signal | Result |
|---|---|
| Gaps between turns (2733247) | Never sick. 326 ms |
| How long publishes wait at their leader, against other leaders | Not built. A hot lane would look like a slow host and hop from replica to replica. It also ends with the duty, so it cannot say when to give the lane back |
| The kernel's run-queue time | Not built. It misses time stolen from a virtual machine, and the simulator cannot run it |
| How long committed entries wait to be applied, and timers to fire | Sick after 6 s, and 50 ms. The wait was only 5 to 13 ms while the lanes were 100 to 340 ms late |
| That, and how long a batch waits to be prepared | Sick after 1.6 s; 42 and 39 ms. But in later runs only after 17 s, or never: 197, 84 and 70 ms |
| The same, with a second, far lower limit among neighbours that hardly wait | Kept. Sick after about 4 s; 37 and 39 ms |

The wrong guess was that a slow host is slow at everything. Linux runs a thread that mostly sleeps
almost at once, so applying stayed quick, and only the thread that compresses was starved. A batch is
at most 1 MiB, so its wait does not grow with a lane's backlog as a publish's does.

A mean hides stalls, too. In the runs that it missed, the slow host waited 0.5 to 2.5 ms on average,
and its neighbours under 0.1. That is a few stalls of tens of milliseconds in each second, which is
all that a p99 needs. The leader of one topic at 76,000 events a second waited 0.2 to 0.6 ms.

A slow host with no duty looks nearly well: 0.4 to 4 ms between its bad spells,
against 0.2 on its neighbours. So the limit for coming back is far stricter than the one for falling
sick. It is waived after 128 s, since a replica with many more viewers than its neighbours might never
meet it.

One CUSUM test covers a long pause, a stutter and steady slowness. It replaced the sum of lost time,
the processor-time meter and its system call, the worst stall, the settling time and the early release.

## The hot potato

The first version (24c8342) compared a replica with the median of all its neighbours, and passed every
trial in regions of three. On 40 machines that were all near saturation it was worse than no rule. A
replica with a duty waited 50 to 600 ms and one without 2, so each that fell sick lowered the median,
and its heir fell next. 18 were sick within 4 s of a cold start, and nearly all after 50, when whole
dozens flipped at once because no neighbour was well. The guess had been that a margin of 10 ms would
prevent that.

Now only replicas with duties set the standard, the sick count with the wait that made them so, and the
bar is the upper quartile. The old rule had judged a sick replica by its worst stall for this very
reason, and that was what let one stall hide another. The quartile is at least the second worst
neighbour, so one old stall hides nothing.

## Behind

The limit is on the ratio of lags, so that a storm which makes everyone late moves nobody. It is lower
than 1 s when the neighbours are quick, since a replica that sits 600 ms behind also sets the p99.

At first only the lanes' lag counted. On 40 machines a starved host's lanes were 0.7 s behind while its
viewers were 10 to 25 s behind, since the client port's threads were the ones short of time, and it sent
nobody away. Another was ready again as soon as its viewers had left. Hence the viewers' own lag, and
the wait for its processors to recover. In the next run the strained region's limit kept sick replicas'
viewers for 7 to 10 s, at a lag of 4 s against 1.3, so that limit now applies only to lanes.

Watching it showed a fault in lag itself. A lane kept only its latest proof of freshness, and replaced
it before it was reached, so a replica that was always a little behind reported a lag that grew by a
second each second: 4 s, with work waiting 0.7. A lane now also keeps an earlier proof until it is
reached.

## What is left

`bench/regions/trouble slow` counts the slow replica's own viewers, a third of all. The goal was a p99 of 250 ms
from 5 s on, with nothing refused. One run each, p99 in ms:

| Busy loops on each core | | 5 to 10 s | 10 to 30 s | Refused, of 4.5 million |
|---|---|---|---|---|
| 3 | 2733247 | 1,581 | 1,417 | None |
| | 3dfea3b | 348 | 111 | None |
| 12 | 2733247 | 7,406 | 22,020 | None |
| | 3dfea3b | 1,581 | 4,293 | 250,000, in the first 5 s |

An earlier run with 3 gave 381 ms from 10 s on, and refused 35,000. With 12, the replica was sick at once
but sent its viewers away only 8 s later, when it was 5 s behind. We did not find out why. The judgement
runs on the starved core thread itself, which is the suspect.

## Status frames

The contract lets `lagging` last until the lag is under 500 ms. That alone would never end for a far
home, whose calm lag is 450 to 700 ms over a 200 ms link, so 3 s within the limit ends it too.
