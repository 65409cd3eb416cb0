# Duties go by burden, and stolen time counts

## The problem

Deliveries were traced hop by hop on 40 real hosts of four cores, of which Lantern had two.

- Replicas with a core or more stolen had 16% of the seconds and 44% of the tail. They found only 14 to 20% withheld, under the limit of 25%. So they fell sick by a burst, took their lanes back after the probation, and fell again.
- Of the long waits, 45% were at replicas judged well.
- Leaders also pulled for 43% of their seconds, and every refusal in that region was at such a leader. The preference order deals pulls to other replicas first, but an heir was simply the next in it.

[The design note](../design/health.md#burden) has the rules that came of this.

## Stolen time

| Option | Outcome |
|---|---|
| Only on the replica's own processors | Not built. The hosts' network ran on the other two |
| As a share of the time that the host wanted | Not built. An idle virtual machine loses a large share of very little |
| The mean of all processors, over 0.5 s | Replayed on a traced run of 430 s: over the limit in 39 spells |
| The same over 2 s | Kept. 20 spells |
| Merged into the withheld figure | Tried on real hosts, and not kept. 0.8.0 tells a figure without it, so the first upgraded replica would be [sick among equals](bugs/upgraded-replica-is-called-sick.md) |

**Its gain is not shown.** The hosts of that run had a quarter as much stolen as the first ones. Its spells held 1 of the 74 seconds in which a core thread stood still for 200 ms.

We hoped to delete the estimates beside it, and could not. A stop by a signal shows in no count of the kernel's, and nor does a hypervisor that does not tell. In the replay, today's estimate was over the limit in 39 spells. Without the factor of four for short stops it was 36, and without the run queue's weight 43. Neither change would have gained anything, and each has a fault that it was added for.

## Who is short of time

That run's tail was at hosts with slower processors, and not at those with time stolen. With the same viewers, calm replicas used from 37 to 71% of their cores.

| Measure | Outcome |
|---|---|
| 85% of its processors used or lost, over 4 s. It only kept new duties away | Tried on real hosts. It marked 4% of the seconds. The two last lanes of the heal were at pullers that used 65 and 71% when calm. It marked one of them, and left it its lane |
| The core thread's wait and the stolen time, against the median | Kept. Those two waited 44 and 60% of the time, and the median replica 24% |

The second was fitted by replaying the first 285 s of that run. It had 61 seconds with a gap of over 150 ms between turns.

| Averaged over | From and until, times the median | Onsets | Seconds marked | Of the 61 |
|---|---|---|---|---|
| 4 s | 1.33 and 1.1 | 75 | 34% | 54 |
| 4 s | 1.5 and 1.2 | 55 | 26% | 50 |
| 10 s | 1.25 and 1 | 35 | 41% | 56 |
| 10 s | 1.33 and 1.1 | 40 | 34% | 52 |
| **10 s** | **1.5 and 1.2** | **28** | **26%** | **52** |

A lead does not move for it, since a lead's move stops its lane's publishes.

It then ran beside 0.8.0 on the same quiet hosts, once each, with the other changes of that day.

| | 0.8.0 | With it |
|---|---|---|
| Leaders' seconds with a pull | 23% | 2% |
| Changes of puller, outside the start, the cut and the heal | 24 | **43** |
| Entries that waited 300 ms at their sender | 22 | 4 |

We had guessed that an onset costs one move. But one column was nearly all slow hosts, each close to the limit, and about 20 moves passed lanes among them. The last lane of the heal was in that column too. So a puller is now relieved for a shortage only by a replica that waits a third less. That rule has run only in the simulator.

## Leaders that pull

| Option | Outcome |
|---|---|
| A leader never pulls | Not built. With half a region sick, one replica could get a whole column's lanes |
| Rank by the count of duties | Not built. One idle replica would be the standby of every lane |
| A new field in the rank | Not built. 0.8.0 would rank differently, and two would pull |
| A burden, stated as a later turn | Kept. Only regions of four columns use it: in one of 16, half the replicas lead |

A simulated region of 40 had 40 duties, and for 120 s its hosts were slowed at random, each for 2 to 16 s. Each cell has two draws of the spells. The last row is a later build, with other changes to the relay.

| Build | Moves of a pull | Moves of a lead | Leaders' seconds with a pull |
|---|---|---|---|
| Before | 28, 30 | 13, 10 | 15%, 14% |
| With burdens | 31, 39 | 4, 5 | 0, 0 |
| And a puller of two keeps both, unless it is short | 19, 20 | 3, 2 | 0, 0 |

On real hosts, with the middle row's build, leaders pulled in under 1% of their seconds and nothing was refused. That run had no control, and turning the rule off for 96 s changed nothing measurable on hosts so quiet.

Of 32 real processes, 8 ran 0.8.0, and three pairs were stopped and started in turn. Each of eight looks found every lane pulled once. One leader kept a pull for 20 s and more. We infer that its standby was of 0.8.0, which weighs a lead as one pull.

## What it costs

- Health grew by about 130 lines, where it was meant to shrink. Only its reading of 0.5.0's heartbeat went.
- A heartbeat is up to 10 bytes longer. Reading `/proc/stat` takes 35 µs on 32 processors, ten times a second.
- Turns are fixed once a puller fails, so that a warm standby takes over. When ten hosts starved at once, two heirs were thus handed up to four lanes each, and passed some on.
- A lead no longer returns to its first choice, so columns can have unequal numbers of leaders.
- The pulls of a column stay in it, however slow its hosts. In a heal a leader took a lane for 11 s.
- `bench/regions/slow-hosts/run quarter` has no fair run. Its one run shared its cores with other work, at a load of over 60: 4.8 s, and 1.75 s on well hosts, with no control.
- A small home has no burdens. Its refusals in a cold start, while a starved leader hands over, were not addressed.
