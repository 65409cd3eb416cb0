# A host is judged by the time that it withholds

## The problem

A replica called itself sick if its work waited far longer than its neighbours'. A wait has two causes: the host, or the replica's own work. So five rules excused the second: a quartile as the bar, the sick counting with their old wait, an allowance for two duties, a slower proof among strained neighbours, and a price of 8 or 32 times the proof for a leader. Each also excused the first. With half of 16 hosts slow, 0.7.0 found none of the eight. With four slow at a time, it needed 1.4 to 7.5 s for those that it found.

## The measure

The share of time for which the core thread waits for a processor that the process is not using. [The design note](../design/health.md#starved) has the rule.

| Option | Outcome |
|---|---|
| The kernel's run queue alone | Not enough. A stop or stolen time does not show in it |
| Late timers alone | Not built. Linux runs a thread that has slept almost at once, so [rivals hardly show](judging-a-slow-host.md) |
| Idle time of the process's processors, from `/proc/stat` | Not built. It needs the affinity list, and says nothing under a quota |
| The smaller of the wait and the unused share | Built first. A simulated host of one core, 87% busy, then seemed to withhold all the rest, and so told its neighbours that it had no time for viewers |
| That, with the square of the busy share taken off the run queue's figure | Of 20 well hosts on real processes, 45 to 86% busy, one read 2% and the others 0. Hosts that lost 50 to 75% read 47 to 78%. But a replica of two cores, each shared with three busy loops, read only 21 to 33%, which is at the limit. It read at most 3% when cold or calm, and 1 to 8% beside one loop |
| That, with the run queue's part doubled | Withdrawn after [a run on 40 hosts](#on-40-real-hosts) |
| That part weighted by the square of the unused share over the used one, at most 2 | Kept. It was fitted to that run's figures |

The neighbours still matter in one way. Duties move only if a quarter of them are on far better hosts, so nothing moves when all are slow.

## Results

`bench/regions/slow-hosts/run` on 32 cores of an AMD EPYC, in turns, **one run each**. 0.7.0 had its eight lanes. The later build had two, and the other savings of the same day, so a calm replica took 0.48 core against 0.63. The gains are not this change's alone, but for the column of hosts found.

| Scene | Build | Found, and when | Well hosts called sick | Worst 5 s | On a well host | Refused | Sent away |
|---|---|---|---|---|---|---|---|
| `quarter` | 0.7.0 | No result: the script failed. Earlier runs had 3.9, 2.8 and 6.2 s | | | | | |
| | Later | 4 of 4, after 0.4 to 0.5 s | 0 | 0.99 s | 0.57 s | 0 | 7,999 |
| `half` | 0.7.0 | 0 of 8 | 0 | 9.57 s | 2.80 s | 20,729 | 0 |
| | Later | 8 of 8, after 0.5 to 1.0 s | 0 | 3.95 s | 2.79 s | 13,951 | 2,035 |
| `wander` | 0.7.0 | 7 of 16 | | 1.03 s | | 1,284 | 0 |
| | Later | 16 of 16, after 0.4 to 0.6 s | | 2.62 s | | 0 | 48,781 |

`wander` got worse, which led to [more patience](one-rule-sends-viewers-away.md). This is the last build, 1afd2436, again one run each and in turns. Both builds have eight lanes here. Other tenants took much of the machine during `quarter`, where even the calm p99 was 1.8 and 0.6 s, and during the control's `half`.

| Scene | Build | Cores that the machine lost | Found | Worst 5 s | On a well host | Refused | Sent away |
|---|---|---|---|---|---|---|---|
| `wander` | 0.7.0 | 0.1 | 6 of 16 | 7.31 s | | 13,809 | 9,518 |
| | Last | 0.0 | 16 of 16 | 0.95 s | | 0 | 241 |
| `quarter` | 0.7.0 | 9.4 | 4 of 4, after 7 to 13 s | 18.2 s | 21.4 s | 31,161 | 5,305 |
| | Last | 7.5 | 4 of 4, after 0.5 to 0.9 s | 4.69 s | 3.98 s | 2,821 | 7,797 |
| `half` | 0.7.0 | 4.6 | 1 of 8 | 14.8 s | 8.22 s | 90,565 | 1,672 |
| | Last | 0.9 | 8 of 8 | 2.93 s | 2.28 s | 5,015 | 23 |

In that `quarter`, eight other hosts were called sick too, all before the load or in its warm-up, while the machine itself was being starved. In no run did a well host send a viewer away. So the last build has no clean run of `quarter`, and no scene has had three.

## On 40 real hosts

One run of `noisy.yaml`, with two lanes, before the run queue's part had any weight, and before viewers were kept for a second more.

- All ten starved hosts were sick within 0.7 s, or already were. They were using 0.33 to 0.43 of their processors.
- Well hosts were called starved 19 times in 200 s, at 27 to 38%. In three of these other tenants stole 0.7 core or more. The rest were using 0.54 to 0.83 of their processors, and the network's tunnel competed for what was left.
- Nine of those fell within 31 s, while one lane changed its leader ten times. We infer that the lead went round for that reason, which the measure was meant to prevent.

The wrong guess was that a replica's own work all shows in its own processor time. A leader that sends 100 to 400 MB/s through a tunnel makes work for another process. The two kinds of host differ in how much they get, so the weight falls steeply with that. For a host that uses 0.575 and waits 70% of the time, the figure falls from 37% to 20%.

## Publishes

A publisher keeps its connections, and a balancer's check moves only new ones. So a quarter of all publishes went on entering by starved doors, whatever `/readyz` said, and every viewer waited for them. A slow replica now ends each connection with an answer. This was not timed by itself.

Every refusal that these runs counted was `overloaded`, which a door gives when its publishes queue. In 0.7.0's `wander` they came from starved doors. An earlier build had refused publishes in `quarter` twice, where 0.7.0 had not in three runs. We did not run that build again. Since 0.7.0 refuses the same way in `wander`, we take the difference for chance.

## How far from the limit

With a quarter starved, the limit is the calm p99 of 0.05 s and the time to find the hosts. All of the 0.99 s falls in the first 3 s, and from the seventh second p99 is 0.1 s or less. A quicker proof would move a lead for every pause of 200 ms.

`half` misses its goal in its first 6 s, where both builds are alike: acknowledgements take up to 3.9 s. After that the later build stays at 1.1 s or less, and 0.7.0 goes on to 11.7. The scene starts cold at the full load, and with eight of 16 slow, every commit needs one slow follower. We infer that this follower's core thread waits behind its compilers and its port. No move of a duty can mend that.

## A replica that keeps falling silent

One that was away for 3 s in every 8 took its lanes back each time. It cannot judge that of itself: a crash loses its memory, and from behind a bad cable the others seem to have gone. So its neighbours count its falls, and each heartbeat tells it whether it is distrusted. If most say so it is sick, which keeps every kind of duty from it and shows in `lantern status`. Two falls are free. `FlappingTest` has a bad cable and a crash loop. On three real processes the replica led 3, 2 and 4 lanes at its first three falls, and none at the next seven, which cost no publish. Before, it led 2 or 3 at all ten.

## Control loops

| | Before | After |
|---|---|---|
| Rules that call a host sick for its processors | 2: the limit, and a lower one among quick neighbours | 2: starved, and overworked |
| Excuses and prices in those | 7: the five above, 15 s after a start, and a shared backlog | 2: no better hosts, and a shared backlog |
| Tests of recovery | 1, against the median | 0: the same figure as for falling sick |
| Rules that hurry the proof of lag | 1, with two averages of its own | 0: a starved host needs none |
| Loops that send viewers away | 4: for lag, for a full disk, for evenness, and the port's own sixth for each tick | 1, with three reasons |
| Rules for a replica that falls silent | 0 | 1 |
| In all | 15 | 6 |

The rules were taken out together, and not one by one. Every simulated scenario of health still passes, once those whose slowness is a replica's own work say so. `Chokes`, `PullCapacity`, `CommonLag` and the excuse of a shared backlog were left alone.
