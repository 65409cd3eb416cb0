# Live work first, and a backlog gets what is left

## The problem

At full scale, 0.5.0 took 27 s to bring Sydney level after a 20 s cut, where the links needed 4.5 s.
Pairs that were never cut were 1.9 s late, and 34,000 publishes were refused. Only the links paced a
backlog, though every host pays to copy, apply, slice and deliver it. Deliveries tripled, and
forwarded publishes shared a connection with copies of lanes.

The simulator could not show this, since its hosts were free. A scenario can now give a host one
queue for all its bytes, or charge its core thread for them (`HostCosts`). It still charges nothing
for deliveries, and its TCP loses no packet in that queue.

## Options

| Option | Verdict |
|---|---|
| A pace at each stage: copies, slices and deliveries | Not built. Each stage would hold a backlog of its own, and need its own loop. All of them follow from what pullers store |
| A spike: a multiple of real time, starting at 1.5 and following the worst neighbour's queue | It spared live pairs, but missed three healing aims by 0.6 to 1.8 s. One bad host would set the pace of all |
| Neighbours report their load | Not built. It needs a new format, so it would not work during an upgrade |
| **One rate in bytes, with no limit until a round trip to the neighbours grows** | Chosen. The call that it times exists in 0.5.0. It takes over the fixed limit on reads from disk |

[Steps](a-step-for-each-round-trip.md) have since replaced the rate.

## What each part gains

Simulated in `BusyHostsTest`: six replicas, whose hosts have 2.5 times their calm need, return from a
20 s cut. The floor is 13.3 s. Each figure is one seed, and each row adds to the one above.

| | Thin networks: level after; slowest publish | Few processors |
|---|---|---|
| No pace | Pieces cross twice, and the judge stops the run | Publishes get 504 |
| The rate | 14.2 s; 199 ms | 15.0 s; 1,660 ms |
| Stop while answers are overdue, fall half as fast, save up 0.5 s in place of 1, and give credit for three round trips | 14.8 s; 69 ms | 14.8 s; 846 ms |
| Credit for one round trip | Not run | 14.0 s; 192 ms |
| As it is now, with the mends below and publishes on their own connection | Both: 13.6 to 13.7 s; 86 to 101 ms | |

| Part, by itself | Without | With |
|---|---|---|
| Ignoring the slowest answer, beside one slow host | Not level in 5 s | 2.8 s |
| Storing no faster than applying, on a real replica beside 30 busy loops | 0.5.0 stored 16,900 to 25,800 events a second, and applied 2,800 to 8,400 | 17,081 stored, 17,086 applied (one run) |
| Sharing writes, for a viewer that is sent 50 old events in 5 s | 50 writes or more | 14 |
| A connection for forwarded publishes, while that for copies is held up | 504 | Stored |
| The pace, in a refill of one replica | 3.8 s; slowest publish 156 ms | 4.1 s; 139 ms. A copy's credit already bounded that queue |

A cut of 5 minutes has a floor of 200 s. Drafts took 210, 217 and 263 s.

## Real processes

Three regions had ten replicas in all, on one machine of 32 cores that ran nothing else. Each host
had one queue for all its packets, at 2.5 times its calm need. Sydney returned from a 20 s cut. The
builds took turns, three runs each.

| | 6e6832d5 | ca4a2ab9 | Aim |
|---|---|---|---|
| Pairs that were never cut: p99 of the worst 5 s, ms | 1,163; 757; 1,059 | **621**; 522; 354 | Calm + 500, which the first run missed by 37 |
| Sydney's own events, ms | 2,257; 3,105; 3,076 | 311; 448; 352 | Calm + 500 |
| Publishes that failed | 0; 23; 17 | 0; 0; 0 | 0 |
| Level after, s | 14; 14; 13 | 13; 14; 14 | The floor is 8.9 |

The spike had done better in this scene, on another machine: about 200 ms, 140 ms and 11 s. Its slow
start probably spares the first packets that this design loses. That is not confirmed.

With five replicas on four crowded cores, drafts were level after 18, 17 and 15 s, and 6e6832d5
after 9.2 s. Sydney's own p99 was 528, 415 and 869 ms, against 2,837. So on busy hosts the pace can
nearly double the time that a backlog takes. The margin went from 10 to 15 ms before the third of those runs.

## Forty real replicas: the goal was missed

One run of ca4a2ab9 cut a region of 40 off for 20 s, at 150,000 events a second. Its backlog was gone **20 s**
after the cut healed, against a goal of 9. **17,800 publishes were refused,** and no viewer was sent away.
On the same hosts, one run of 6e6832d5 took 21 s, refused 76,000 publishes and dropped 46,000 viewers.
Some pair was over 1 s late until second 35, against 33. So the gain is in refusals and viewers, and not in time.
The hosts had little to spare. Network interrupts took half a core of their two, and 1,611 publishes
were refused even in the calm phase. Only that region had viewers, so pairs that were never cut were not measured.

| Seconds after healing | Deliveries a second (670,000 when calm) | p99 of the events delivered | Acknowledgements: p99; refused |
|---|---|---|---|
| 1 to 3 | 1.0 to 1.3 million | 21 s | Up to 1.4 s; 2,251 |
| 4 to 7 | 1.6 to 2.1 million | 19.4, falling to 15.7 s | Up to 1.4 s; 287 |
| 8 to 17 | 1.5, falling to 0.9 million | 14.6, falling to 9.9 s | Up to 3.0 s; 15,273, nearly all in second 15 |
| 18 to 20 | 0.7 million | 8.8, 3.9, then 0.4 s | 0.4 s; none |

No metric shows the pace, so these causes are inferred:

- **Pullers share unevenly.** Most of the backlog had gone by second 12, while the stalest lanes gained
  only half a second each second. At one moment, one replica was 0.4 s behind one home and 8.8 s behind another.
  A puller whose own host is busy sees every answer late, and no other replica can use the room for its lane.
- **The round trip misses the workers.** Four replicas fell sick with waits of 48 to 128 ms for a
  processor or a worker. A call is answered by the core thread alone, and the slowest answer is ignored,
  though it may be a leader's.
- **Most refusals came from one stall.** In second 15 a neighbour took one replica for silent. Its host
  had lost under 0.1 core to steal. Whether it led a lane was not traced.
- **The start is too bold for full hosts,** as the 2,251 early refusals suggest.

Next, export the rate and the round trip as metrics. Then try a longer target for the puller that is
furthest behind, and count the leaders' commit time beside the round trip. [The sequel](the-slowest-lane.md) has what came of that.

## Wrong guesses

| Guess | What happened |
|---|---|
| Pacing what is stored is enough | The link went on doubling into an 8 MiB window, and the puller's core did little but read it |
| Three round trips of credit do no harm | Pullers often change a few seconds after a cut heals, and the old one sends its successor all that it holds, at once |
| The calm round trip can be learnt whenever backlogs take under 200 kB/s | On thin hosts that is all the room there is. The target then crept up with the queue that it had allowed. The bound is now a share of the live rate |
| A rate may rise, or be forgotten, while it is unused | That would let all that waits behind a lost piece through at once. The mend did not end the stall that had suggested it, which was the link's first guess |
| Every old event should wait to share a write | Events of 8 KB fill packets anyway, so waiting can only make bursts. The gain of exempting them was not measured apart |
| The free share needs no limit in bytes | Entries that share one reading of the lane's clock were all free, and passed the limit on reads from disk |
| A leap in a link's delay was already told from a queue | Only in the rate. The receiver still reported an overflow, so the sender shed regions and the planner found its egress full. Thin flows also missed the leap, and its last 10 ms counted as a queue |

## Loops and constants

This did not make them fewer. One control loop came, which took in a fixed throttle. Fifteen named
constants came, and three went. The link's own ceiling for a returning region, and its yielding to
other regions' queues, both remain: they guard a shared egress, which no call inside a region crosses.

## Still open

- A link's first guess is at least 1 MB/s, and cannot be taken back for a round trip. On simulated
  hosts of about 9 Mbit/s, publishes took up to 1 s during the first 5 s. The test of a 5-minute cut
  therefore has hosts twice as wide.
- A region of one has no neighbour to call, so it has no pace.
- `healing-misses-its-aim` is traced, and not mended. The link is half used for the 1.4 s in which rates
  double. Flows then keep the shares that they had when it filled, which differ by a quarter for
  each lane. So one flow finishes alone, for a second, at 40% of the link. A bolder start would gain
  about 0.4 s, by estimate, at the cost of regions behind the same egress.
- `known-thin-link` remains. Two regions now plan less often over a very thin link, which raised the
  events that cross 50 kB/s in 20 s from 328 to 342 kB, as the median of seven seeds.
- `known-catch-up-holds-back` and `slow-recovery` are about capped links and egresses, where hosts
  never queue. The pace does nothing for them.
