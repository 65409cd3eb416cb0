# The gap between batches

## The problem

A batch costs each replica some packets, wake-ups and a share of an fsync, whatever it holds. With a
fixed gap, one replica of 40 cost 0.52 core at 5% of the feed and 0.57 at 40%. The gap was 16 ms
there, which alone was most of a calm p99. In a home of three or five it was 3 ms, so such a home sent
every other region five times as many batches as a home of 40.

## Options

| The gap follows | |
|---|---|
| The time that a commit takes | It would widen by itself on a saturated host. But a 10 ms fsync would make it 40 ms for no gain, and it is one more feedback loop. Not built |
| The leader's events a second (chosen) | It depends on nothing that it changes. One formula gives 8 ms to three replicas at 1,500 a second, and 24 ms to 40 at the full feed |
| Nothing, but the commit notice waits for the next append | Fewer packets, but the home's own viewers wait a second gap |

A client that waits for each answer would slow itself down under a plain count of events. So the first
arrival after each batch is not counted, and such a client keeps the shortest gap.

## Three replicas, at 1,500 single publishes a second

Each had two cores of a shared 8-core AMD EPYC machine whose speed drifted by a third. Each row is one run
of 9 s, after 22 s of warming up, at about c9ee356. Cores leave out the compiler's 0.15 to 0.25. The client
port does nearly the same work in each run, so the third column takes out most of the drift.

| | Cores, all three | Over the client port's | Delivery p50; p99, ms |
|---|---|---|---|
| 3 ms, as before | 1.58 | 5.3 | 11.1; 20.1 |
| By load, about 8 ms (two runs) | 1.39, 1.30 | 5.0, 4.6 | 10.9; 20.1 and 11.0; 19.8 |
| The same, and commit notices ride on the next append | 1.06 | 4.8 | 11.2; 22.1 |
| The same, and a turn every 1.5 ms in place of 0.7 | 1.14 | 4.1 | **24.1; 42.8** |
| 9 ms | 1.09 | 4.7 | 10.6; 18.2 |
| 9 ms, all three leaders on one beat | 1.19 | 4.6 | 10.6; 18.3 |
| 15 ms | 0.93 | 4.2 | 12.2; 21.2 |

The guess was that the gap explained this cost. It explains about a tenth. Each publish brings on a turn where
it arrives and another at its leader, so the core thread stays at its limit of 1,430 turns a second whatever
the gap. That is also why a longer gap added no latency here: fewer steps queue for a turn. A commit
is about a dozen such steps, so a slower pace of turns doubles the latency.

The limit for three replicas stays at 9 ms. At 60,000 events a second in arrays, 9 ms saved 7% of the processor
against 3 ms, and took the p99 from 29 to 35 ms (one run each). More would trade p99 for processor time.

## Commit notices

Letting a notice wait for any batch that is queued saved nothing that could be measured among 12 replicas
either: the core thread took 0.317 core against 0.318. So it still rides only on a batch that is due within 3 ms.

## Among 40

The gap was not measured by itself there. With columns too, the median second's p99 at 5% of the feed
[fell from 42 ms to 25](a-replica-and-its-floor.md#results). At the full feed it is 44 ms, of which the gap is 24. A limit of
20 ms should meet the goal of 40, for a fifth more batches. That was not tried.
