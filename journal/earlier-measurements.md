# Earlier measurements

A record of the benchmarks of releases up to 0.3.0, with every run and every missed goal. "Now" in a
table means the commit named beside it. [Performance](../docs/performance.md) has the current figures.

Misses are in **bold**. Latency runs from the scheduled publish to the subscriber's read, and
[every delivery is checked](../design/load-generator.md). Workloads named here are in `bench/workloads/`. Where only one
run was made, no spread is known.

| Machines | |
|---|---|
| *Hired* | AMD EPYC virtual machines. A replica's process is pinned to 2 cores of 3, with 12 GiB and `-Xms2g`. The third core is for the tunnel that carries the machine's traffic, which costs 0.6 to 1 core and drops packets when it is saturated. Five sites, 30 to 200 ms apart one way, 250 Mbit/s each way for each *pair* (a cap on a site's whole egress was not to be had). HS256 tokens, client TLS and peer TLS |
| *Quiet* | One otherwise idle 32-core AMD EPYC virtual machine; loopback, no TLS |
| *Pinned* | One replica on 2 cores of an 8-core AMD EPYC virtual machine, in a memory group of 8 GiB, with its disk capped at 600 MiB/s. Its viewers are on the other cores, over loopback and with no TLS. Five more machines feed it, over a network whose lost packets cause blips of 0.5 to 1 s |
| *Shared* | The size of *quiet*, but busy with other work (load average 25 to 225). Its tails are largely that work |

## From 0.3.0 to the version after it

0.3.0 is 2733247. The new figures are on [a page of their own](measurements-of-0.4.0.md), which names no commits, so they are given here. The entries have the methods.

| Subject | New build | 0.3.0 | Entry |
|---|---|---|---|
| A region of 40 on 40 machines | 50e9c3d; at half the load, 8ec03d8 | 1.35 cores and 1.78 GiB. The goals were 0.65 and 0.42 of those | [Forty machines](forty-machines.md) |
| One replica of 40, at the full feed | bff1c56 | 0.80, 0.61, 0.56 core; p99 60, 52, 48 ms | [A replica and its floor](a-replica-and-its-floor.md) |
| Three replicas at 1,500 publishes a second | 78d3aa2 | 1.56, 1.79, 1.94 cores | The same |
| A TLS delivery; a returning TLS viewer, warm | b40b339 | 24.4 µs; 807, 1,075, 1,070 µs | [The client port](port-costs.md) |
| Those who stay through a warm storm, p99 | b40b339 | 87 to 252 ms, which is **better than the new build** | The same |
| Beside NATS and Nchan | b40b339, 8ec03d8 | Not run again | The same |
| A leader of 40 sends | e1b3e0a | 43 to 48 MB/s, with passing on switched off | [Passing entries on](passing-entries-on.md) |
| The hop, and keepers' failures | 282893a, ab40c72 | No columns | [Columns](columns.md), [a source for each](a-source-for-each-column.md) |
| A resume beside a flood, p50 | 128087c; beside slow replays, e00f228 | 16.6 s on a gateway, 9.9 s on a replica | [One view of a cursor](one-view-of-a-cursor.md) |
| Goodput from twice the capacity on | 50e9c3d | 0 to 13,000 events a second | [Past the capacity](past-the-capacity.md) |
| A spike of 2.5 times the capacity | 14cf1ca | 0 to 38% of the capacity in time; refusals after 5 to 10 s or never; no recovery | The same |
| One slow host of three: the others' p99 | 7f84365 | 312, 643, 324 ms | [Judging a slow host](judging-a-slow-host.md) |
| A second slow host is found after | 7f84365 | 5,151, 5,141, 5,159 ms | |
| `bench/regions/trouble slow`, with 3 and 12 busy loops a core: p99 | 3dfea3b; the 381 ms was c114ab0 | 1,417 and 22,020 ms | |
| Every host stalls | 7f84365, 3dfea3b | Stored every event in three runs, which is **better than the new build** | |
| An idle `./lantern dev` | 3dfea3b | 4.06, 3.85, 4.92 cores | [An idle replica](an-idle-replica.md) |
| The outbox | 0d7e9f2; backlogs at 4386254 | From a commit to the page, p50 15 to 17 ms and p99 28 to 31. Backlogs drained about a tenth faster, and the application made 17,200 to 18,700 edits a second. All are **better than the new build** | [The outbox](outbox.md) |

The round trips that keep a page `live` were first timed against a server of 0.3.0: [0.2 core for 10,000 idle pages](earning-live.md).

### Link faults, old and new

The p99 of the worst 5 s, in ms, on real processes. Only the first row is a clean pair. The 8-core machines were 97% busy in the cases with five regions. Otherwise the 32-core one ran four cases at once, and its measuring processes stalled for up to 3 s.

| Fault | Machine, new build | 0.3.0 | New |
|---|---|---|---|
| A capped egress | 32 cores, alone and in turns, 9877f3c | 1,543, 1,520, 1,596 | 717, 753, 709 |
| | 32 cores, 19609c8 | 3,033, 2,270, 2,529 | 1,689, 3,045, 1,809 |
| | 8 cores | 16,000, on a shared machine | 1,768. Two runs of dd6448f failed with 429s |
| A burst past the egress | 32 cores, 19609c8 | 2,188, 2,091, 1,807 | 1,457, 1,358, 822 |
| | 8 cores | 6,300, on a shared machine | 1,010, 4,995 |
| Two capped paths | 32 cores, 19609c8 | 10,867, 1,438, 2,308 | 2,724, 1,752, 912 |
| | 8 cores, a6aaa7c | 1,397, 1,479, 1,643 | 1,045, 3,153, 886 |
| | Other 8-core runs | 2,422 | 797, 2,639, 1,063 |
| Half the feed's rate | 8 cores, in turns | 677, 788, 738 | 1,254, 1,078, 798 |
| | Three of 8 cores, 9877f3c | | 687, 807, 760 |
| A cut | 8 cores | 4,431 | 859, 938, 816 |
| A deep cap | 8 cores | 1,270 | 1,286, 1,297, 900, 1,073 |
| 15 s after a cap ends | 32 cores, 19609c8 | 283, 266, 267 | 119, 118, 119 |

[Shedding copies](shedding-copies.md#figures) has the simulator's figures for both.

## Release 0.3.0

All machines were AMD EPYC virtual ones.

### Link faults in 0.3.0

Real processes in network namespaces on 8-core machines, with a rig that delays and drops real packets. Each figure is one run's p99, in milliseconds, over the worst 5 s from the fault, and runs alternated with 0.2.0's. `bench/regions/links` runs cases like these on the dev cluster.

| Fault | Goal | 0.2.0 | 0.3.0 |
|---|---|---|---|
| A 200 ms link that carries 48 Mbit/s is cut | 900 | 638, 649, 651 | 682, 719, 726 |
| It is capped at half the feed | 900 | 678, 680, 682 | 686, 688, 697 |
| Two paths have room only together | 1,500 | 1,351, **1,900, 2,051** | **1,520, 1,633, 1,951** |
| A home's egress is capped below what sending to each region needs | 1,500 | 1,270, **1,778, 1,846** | **1,785, 1,830, 2,028** |
| A home bursts past its egress | 1,200 | **1,447, 1,533, 1,739** | **1,430, 2,364, 2,478** |
| A home with a full egress is cut off for 3 s; from 15 s later | 500 | **47,321, 47,872, 49,087** | 259, 267, 280 |

- Other runs were worse. Eleven more of the half cap took 331 to 887 ms, but for **1,138** and **2,083**. The capped egress once took **9,996**, on a host that kept pausing its processes.
- With random caps around a tree that has room, and then an outage, all of 100 runs recovered. From 15 s on, the worst run's p99 was 1,353 ms.
- In one run each, the link's delay jumping to 1.5 s cost 695 ms, and an only link that lost 0.5% gave 248.

### Paths that half work

Two regions of one replica, in network namespaces on a busy 32-core machine, with events of 8,000 bytes and `nftables` rules between them. Three runs of each.

| Fault | One way | Feed | Latest event |
|---|---|---|---|
| The MTU falls from 9,000 to 1,380 | 50 ms | 6 Mbit/s | 0.5 to 1.4 s, and stays on UDP |
| UDP is policed to a third of the feed | 50 ms | 6 Mbit/s | 3.0 to 3.9 s |
| The same | 200 ms | 16 Mbit/s | 6.6 to 8.8 s |
| A 10 s cut, into a region behind a NAT that only calls out | 50 ms | 6 Mbit/s | 3.3 to 4.2 s, of those sent after it healed |

### Gateways and storms

One virtual machine of 32 cores, with a home that publishes 150,000 events a second and peer TLS on. Each gateway has 15,000 viewers. In `freeze` and `death` four are real, with every delivery checked, and the rest are [light](../design/load-generator.md#light-gateways). In `sixty` and `crowd` all are light, and in `gateway` and `long` the one is real. Each range is of three runs of `bench/viewers/storms CASE`, alternating with 0.2.0.

| | Case | 0.2.0 | 0.3.0 |
|---|---|---|---|
| An 8-core replica with 20 gateways, calm | `freeze` | 2.0 to 2.4 cores, 1.4 to 1.9 GiB | 0.85 to 0.93 core, 0.7 to 0.8 GiB |
| It freezes for 2 s: p99 is under 500 ms again | `freeze` | Not in the 14 s watched, and by then 15 s late | 2 s after it wakes, with no move |
| One of three 4-core replicas with 30 gateways is killed: the worst second's p99 | `death` | 3.4 to 5.4 s | 0.15 to 0.33 s |
| An 8-core replica with 60 gateways, calm | `sixty` | 3.5 to 4.4 cores, and never all live | 1.1 to 1.4 cores |
| Half the viewers of 20 gateways, 150,000, return after 20 s: all are live after | `crowd` | 33 s to over 40 s | 3.2 to 3.3 s |
| p99 of those who stayed, against calm | `crowd` | 183 to 1,253 ms, against 64 to 73 | 93 to 109 ms, against 35 to 42 |
| 15,000 return to one 2-core gateway after 20 s, in its first storm | `gateway` | 3.8 to 4.4 s | 4.4 and 5.2 s |
| p99 of those who stayed, against calm | `gateway` | 87 to 117 ms, against 27 to 36 | 101 and 185 ms, against 30 and 35 |
| The same 15,000 on a 2-core replica, with no gateway | `replica` | 8.4 to 8.8 s | 5.6 and 6.9 s |
| p99 of those who stayed, against calm | `replica` | 79 to 311 ms, against 34 to 47 | 88 and 354 ms, against 35 and 109 |
| 15,000 return to one gateway with as much to read as after 9 minutes, from the replica's memory | `long` | 9.6 to 18.6 s | 11.3 to 12.2 s |

- `gateway` and `replica` ran side by side, on half of the machine each. 0.3.0's third run did not end within its 2 minutes, for a reason that is not known.
- `long` ran on a machine of 8 cores, at 50,000 events a second on fewer topics.
- 0.2.0's `crowd` alternated with an earlier build. The host was short of processors in one `sixty` run of each version; they gave the 3.5 and the 1.4.

Beside 600 clients that each replay at 60 KB/s, another client's resume took 7 ms, and 16 to 49 ms at worst in three runs of 87 tries, on a machine of 8 cores. On 0.2.0 it was not answered in 10 s.

Hence the advice of up to 20 gateways for each 8-core replica, counting those of one that fails, and of keeping gateways under half of their processor when calm. One that is near its limit takes 10 s or more to work off a pause of 2 s. A storm is bound by the gateways' own cores, at 3,000 to 3,500 returning viewers a second on two, so add gateways to shorten it. A region of gateways was not measured on many machines once they took [slices](slices.md).

### Beside a flood

On three 2-core replicas, one project offered 3 million events a second on 3,000 connections, and stored 177,000 to 195,000. Another published 100 a second. Over the flood's first 15 s it was refused nothing, and its p99 was **75 to 92 ms**, against a goal of 50. That is four runs, on an 8-core machine that also ran the clients.

### The client libraries and the outbox

The libraries are those of 0.2.0, on 8 cores of a busy machine: `npm run bench`, with one replica and Node 20. Thousands of events a second,
as the median (range) of 3 rounds.

| | 64 B | 400 B | 64 KiB |
|---|---|---|---|
| The floor: a bare WebSocket and `JSON.parse` | 258 (240 to 452) | 129 (122 to 149) | 1.75 (1.60 to 2.19) |
| Subscribing, and reading `event.json` | 201 (179 to 290) | 96 (96 to 188) | 1.33 (1.09 to 2.14) |
| Publishing from TypeScript | 58 (58 to 62) | 40 (39 to 43) | 1.00 (0.99 to 1.02) |
| Publishing from Java | 88 (78 to 97) | 82 (75 to 85) | 1.74 (1.67 to 1.88) |

`npx tsx clients/bench/outbox.ts` times one outbox relay on PostgreSQL 15 without fsync. On a quiet
32-core AMD EPYC, as the median (range) of 3 runs:

| | |
|---|---|
| A backlog of 200,000 rows of 400 B, on one board | 35,000 rows/s (32,600 to 38,700) |
| On 1,000 boards, with the relay's start | 24,100 rows/s (21,300 to 25,400) |
| On 20,000 boards | 26,900 rows/s (26,100 to 28,800) |
| From a commit to the page | p50 17 ms (16 to 17), p99 32 ms (30 to 34) |
| The same, while another home is frozen with 20,000 boards waiting | p50 17 ms (15 to 17), p99 33 ms (31 to 34) |

## Full scale

From here on, the figures are of 0.2.0 and before. This section is of 0.1, whose relay has since been replaced.

*Hired:* 200 replicas in five regions of 40, and 2 million connections with 6 topics each, 300,000
of them on one board, from 168 generator processes on 56 machines. One run of each.

**The full 3 million deliveries a second and 150,000 events a second were not held together.** Two
tries reached those rates with a p99 of 10 to 24 s and some publishes refused, and were stopped
before their final audit. Replicas used about 1.1 of their 2 cores; the tunnels were saturated and
dropping packets. So the runs below ease the load, as each says. All give Lisbon 27% of the viewers
and topics instead of a third, and keep less than 10 minutes, for lack of disk.

```sh
./lantern bench bench/workloads/full.yaml --config cluster.yaml --listen 0.0.0.0:7000 \
  --region lisbon --processes 3 --others 165 --set 'region_weights=[3,2,2,2,2]' --set topics=1100000
```

### Calm

150,000 events and 2.24 million deliveries a second for 290 s, on replicas that had been filling a
6-minute window; figures are for the last 90 s, while it expired. Commit b79f99b, whose links used the
kernel's BBR; later commits ask for CUBIC.

| | Goal | Reached |
|---|---|---|
| Lost, repeated or wrong | none | None, in 44 million events and 662 million deliveries |
| p99, worst pair (200 ms link) | 250 ms | **733 ms**; 1,991 in its worst 5 s. Its p50 was 293 |
| p99, the other pairs | link + 50 ms | **link + 135 to 380 ms** |
| Acknowledgement, p50 / p99 | | 44 / 299 ms |
| A replica's process, median (range) | under 1.2 cores | 0.76 (0.62 to 1.02) |
| Its machine, tunnel included | under 60% busy | **63%** (53 to 74) of 3 cores |
| Elections in 255 s | none | None. **Lanes changed route 18 times** with no fault |
| Disk; memory | flat | 12.0 to 12.2 GiB; **2.9 rising to 3.7 GB**, as the heap grew toward its cap around about 750 MB of live objects |
| All 200 killed with that window, to ready | 10 s | 6.8 to 9.1 s |

With CUBIC (8f90eff), the worst pair's p99 was **420 ms** at 100,000 events and 1.68 million deliveries a
second, and **391 ms** at 75,000 and 1.42 million (30 s each).

![Latency by the second, calm](plots/full-calm.svg)

### Link faults, storms and slow readers

`full-faults.yaml` at 8f90eff, twice. At the full event rate the machines had no room to spare: the
first calm phase, on newly started processes, already had a p99 of 6.3 s. Times are the worst pair's
p99 over the phase, and in brackets over its worst 5 s. In both runs nothing acknowledged was lost,
no client was reset, and no region read an event twice.

| | Goal | 75,000 events, 1.4 million deliveries a second | 150,000 and 1.5 million |
|---|---|---|---|
| Lisbon to Sydney is cut four times in 20 s | | 1.4 s (1.7) | 1.6 s (3.0) |
| 600,000 who left then return at once: 99.9% caught up | 5 s | **18.6 s**; half in 6.8 s | **34.6 s**; half in 10.4 s |
| Traffic from the home meanwhile | no more | no more | no more |
| That link is capped at 50 or 100 Mbit/s, and Lisbon's rate doubles | under 2 s, no flapping | 0.9 s (**2.02**); 12 route changes with the return | **6.8 s (16.4); 545,000 publishes refused** |
| Oregon's rate rises 2.5 times, with each of its links capped below that, at 45 or 70 Mbit/s | the same | **3.3 s (3.6); 58 route changes** for its 8 lanes in 4 regions | **11.1 s (13.5), then 16.3 s; 82 changes** |
| 5,000 readers on two replicas stall for 45 or 60 s | others unchanged | 383 ms, against 391 before; 1.6 s as they caught up | 2.8 s, in a run too noisy to tell |
| Those replicas' memory | flat | Process flat; socket buffers up by 17 and 30 MiB | Socket buffers up by about 35 MiB |
| Sydney is cut off for 60 s | serves, refuses, catches up | not run | It took its own publishes, refused Lisbon's with a 503 in 17 ms, and said `cut_off`, 31 s. **A minute after healing it was still 73 s behind Lisbon**, though level with the other three; all had arrived within two minutes more |
| Publishes acknowledged | | all 22.6 million | 64.5 of 65.0 million |

Half of the slow readers were meant to trickle, but in these runs the generator let them keep up, so
only 2,500 were slow. These runs predate the work on [storms](#storms-slow-readers-and-retention) and
on [link faults](#link-faults), and have not been repeated.

![Latency by the second through the faults, at half the event rate](plots/half-faults.svg)
![The same at the full event rate](plots/full-faults.svg)

### Power loss

`full-power.yaml` at 8f90eff, at 100,000 events and 1.7 million deliveries a second, with 90 s of
retention. Unsynced writes and the memory marker were gone. Publishers used the surviving replicas.

| | Goal | One leader | 19 of Lisbon's 40 |
|---|---|---|---|
| Acknowledged events lost | none | none | none |
| Slowest acknowledgement | 1 s | **1.7 s**, and 2.5 s just after | **10.8 s**, and 18.4 s as they rejoined; 88,604 were refused |
| p99 of the worst 5 s | | 1.6 s | 6.6 s, and 19.8 s as they rejoined |
| From start to ready | | 9 s | 24 and 30 s (two were looked at) |

A machine without power closes no connection, so its 260,000 viewers noticed only after the 35 s of
silence that the protocol allows. Their return overloaded the survivors' tunnels: replayed events
were 25 s old at p50 and 105 s at most. 1,396 subscriptions got a reset, all of them 90 s or more
after the cut, when cursors had begun to expire. The workload allows none, so **the run counts as
failed**.

![Latency by the second through the power cuts](plots/full-power.svg)

### The ceiling

`full-ceiling.yaml` at 8f90eff, in steps of 10 s with 10,000 to 20,000 events a second. The goal was 15
million deliveries a second; **3.2 million** were reached. Nothing was lost.

| Million deliveries a second | 2.27 | 2.69 | 3.20 | 3.78 |
|---|---|---|---|---|
| p99 of the worst pair, ms | 360 | 377 | 967 | 3,752 |
| A replica's process, cores | 0.54 | 0.57 | 0.60 | 0.66 |

The replicas were a third busy, so this is the test network's ceiling and not theirs. In an earlier
run at the same rate of deliveries, each generator machine's tunnel thread was at 88% of a core with
packets being dropped. The replicas' own ceiling was not measured.

![Latency by the second as deliveries rise](plots/ceiling.svg)

## Smaller clusters on real machines

*Hired.*

### Five regions of three, against the baseline

`first.yaml` with `viewers.count=60000`: 20,000 events and 118,000 deliveries a second, timed for
20 s after 45 s of warm-up. The two commits took turns, twice each. Nothing was lost.

| | Goal | Baseline, 5c3ec39 | c27d1bf |
|---|---|---|---|
| p99 of the worst pair (200 ms link) | 225 ms | 565, 610 ms | **257, 244 ms** |
| Lisbon to Sydney, p50 | | 214, 212 ms | 213, 211 ms |
| Acknowledgement, p99 | | 62, 60 ms | 45, 42 ms |
| A replica's process, cores | | 0.74, 0.72 | 0.69, 0.73 |
| Its memory | | 1,553, 1,563 MiB | 765, 751 MiB |

### Power cuts, five regions of eight

`power-cuts.yaml` at c27d1bf: 50,000 events a second and 40,000 viewers; one run. Each cut hit a
different home, dropped unsynced writes and the memory marker, and lasted about 20 s. Of 12 million
acknowledged events none was lost, and no client was reset.

| | Goal | Slowest acknowledgement |
|---|---|---|
| A leader is killed | 1 s | 0.22 s |
| A leader is frozen | 1 s | **1.6 s**, when a silent leader's publishes still waited 1.5 s for their 504 |
| 3 of 8 lose power | 1 s | **1.7 s** |
| 5 of 8 | nothing lost | 22 s: publishing resumed about 3 s after they were started |
| All 8 | nothing lost | 26 s: the same |

![Latency by the second through the power cuts](plots/power-cuts.svg)

### What a replica costs, by the size of its region

Each takes in 150,000 events a second, of which its own home publishes a fifth (at 8, a third or a
sixth). One run of 20 s each; median (range) over the replicas. The goal for taking in the feed was
0.4 core.

| Replicas | Viewers on each | Process, cores | Machine, of 3 cores | Workload, commit |
|---|---|---|---|---|
| 3 | none | **0.79** (0.71 to 0.95) | 59% | `feed.yaml`, d5ace00 |
| 8 | 4,000 to 8,000 | 0.88 (0.75 to 1.09) | 66% | `full.yaml` with 200,000 viewers, 602055e |
| 40 | 100 | **0.56** (0.43 to 0.86) | 39% | `feed.yaml`, d5ace00 |
| 40 | 9,000 to 14,000 | 0.76 (0.62 to 1.02) | 63% | the calm run above |

A larger region makes the median replica cheaper, since leading and pulling are shared among more.
The busiest ones, which send each batch to all the others, cost about the same at any of these sizes.

## Beside NATS and Nchan

At d983b27: one server on 2 cores, 10,000 WebSocket viewers, 400 bytes of prose in each event. Lantern has its
defaults and fsyncs; the peers write nothing to disk. Four set-ups ran at once on a 32-core virtual
machine with a busy host, each on cores of its own, and a socket write cost about 14 µs. A ceiling is a rate held for
8 s. The load came from a separate generator in C; `bench/peers/compare` runs the same shapes, and on mixed
found the same ceiling for NATS (78,000 against 76,000, one run each). All three runs are shown.

| | Lantern | 0.1.1 | NATS | Nchan | Goal | Median against the better peer |
|---|---|---|---|---|---|---|
| Thousand deliveries a second at p99 under 100 ms: wide | 58, 62, 73 | 58, 68, 73 | 68, 69, 96 | 34, 34, 41 | 2 times | **0.9** |
| mixed | 118, 131, 141 | 91, 118, 119 | 56, 74, 84 | 33, 41, 44 | 2 times | **1.8** |
| hot | 6, 21, 1,396 | 6, 10, 998 | not run | 136, 146, 146 | 2 times | see below |
| CPU µs a delivery at 20,000 a second: wide | 41, 46, 52 | 39, 47, 52 | 57, 59, 60 | 66, 67, 70 | half | **0.79** |
| mixed | 36, 37, 40 | 34, 35, 39 | 43, 45, 46 | 52, 54, 55 | half | **0.81** |
| hot | 14, 15, 17 | 13, 14, 15 | not run | 14, 15, 15 | | 1 |
| p99 at that rate, ms: wide | 19, 20, 25 | 16, 18, 20 | 7, 8, 10 | 1, 1, 2 | | |
| KiB an idle connection, wide | 3.7, 3.7, 4.0 | 4.0, 4.1, 4.1 | 25 | 11.2 | half | 0.33 |
| Seconds for 10,000 to resume 40 events each | 1.5, 1.6, 1.6 | 1.5, 1.6, 1.8 | cannot | 3.3, 3.3, 3.7 | half | 0.47 |
| Thousand single publishes a second, on 600 connections, by `wrk` | 31, 36, 38 | 15, 15, 15 | | | | |

On the hot topic, one event took Lantern 106 to 138 ms to reach 99% of the viewers, and Nchan 74 to 81.
That is past the limit, so the search either stops at once or passes a million. Lantern lost nothing;
Nchan skipped 2 to 4 deliveries in each mixed run. The [journal](sharing-writes.md) has the profile,
and what was tried.

## Three replicas of one region

*Quiet,* at 6d8adda: each replica on 2 cores, with `bench/publishing/publish-rate RATE ARRAY`. Three runs of
each, all shown; nothing was lost. The first two rows ran at the same time, on one disk, for 20 s
after 20 s of warm-up.

| | Goal | p50, ms | p99, ms | Cores a replica |
|---|---|---|---|---|
| 150,000 publishes a second in arrays of up to 500 | p99 20 ms | 12, 16, 19 | **88, 627, 1,311** | 0.95 to 1.06 |
| 40,000 a second singly, on 600 connections | p99 20 ms | 8, 8, 12 | **35, 53, 94** | 0.76 to 0.95 |

Both rates were held. In the worst run the tail is a backlog from the step up to full rate, which took
9 s to clear while the heap grew; after that a second's p99 was 24 to 142 ms. In a profile of the
arrays, the core thread spent about a quarter of its time compressing and a fifth missing the cache
in the tables of heads and keys. For the singles, the generator's busiest thread was 77 to 93% busy.

The arrays were run again in turns with an earlier commit, on two kinds of otherwise idle machine, and
those disagree about which is better. Each figure is one run's p99 in ms, over 30 s.

| | e926733 | c2c7365 |
|---|---|---|
| One machine of 32 cores | **50, 57, 80, 90, 5,964** | **79, 81, 131, 164, 230** |
| Four of 8 cores, twice each; the generator has 2 | **70, 81, 117, 128, 199, 200, 717, 725** | **26, 30, 32, 36, 37, 42, 49, 65** |

One topic holds 20,000 events a second, but **its neighbours notice**: with 4,000 viewers of other
topics, the p99 of all deliveries was 16, 16 and 22 ms, against 10, 11 and 12 without it
(`bench/publishing/publish-rate 2000 100 --set topics=1000 --set viewers.count=4000 --set board.viewers=1 --set
board.rate=20000`; d912442, with another cluster on the machine).

Against the baseline, in turns: `bench/publishing/publish-rate 40000 100 --set topics=20000 --set
viewers.count=15000`, which gives 89,000 deliveries a second; 12 s after 20 s of warm-up.

| | Baseline, 5c3ec39 | 6d8adda |
|---|---|---|
| A replica's process, cores | 1.10, 1.11, 1.19 | 0.98, 0.99, 1.02 |
| Delivery p50, ms | 6.9, 7.0, 7.2 | 6.0, 6.1, 6.3 |
| Delivery p99, ms (no clear change) | 19.5, 20.5, 54.3 | 19.6, 20.1, 22.9 |

### Cold, starved, restarted and overloaded

`bench/regions/trouble SCENE`, with data in memory, on 8 cores of a machine that was shared and very busy. One
run each unless more are shown; nothing was lost. Times are the p99 of acknowledgements.

| | Goal | Now | 0.1.1 |
|---|---|---|---|
| Just started, 30,000 single publishes a second: the first 5 s | 1 s, no takeover | 0.63, 0.75, 0.88 s, and **1.9, 3.0 s** when builds took its cores; none | 1.4, 1.6 s; none |
| One replica starved, at 120,000 events a second: the first 5 s | | 1.3 s, and 14% refused | 5.3 s |
| The next 20 s | 100 ms | **150 ms** (385 in the calm before) | 14.7 s (3.1 s before) |
| One replica restarts, at 60,000: those 40 s; the worst second | unchanged | 49 ms (129 before); 139 ms | 215 ms (53 before); 325 ms |
| Ten minutes of 500,000 offered, of which 155,000 were taken | no election; 2 s to recover | none; p99 under 20 ms after 1 s, and the last refusal within 3 s | |

A gateway on 2 cores is ready 1.1, 1.2 and 1.3 s after launch, and without `lantern prepare` 1.5, 1.8 and 1.8 s.

### Failover and elections

| | Goal | Reached | Method |
|---|---|---|---|
| Longest time without an acknowledgement: leader killed; frozen; isolated | 1 s, aiming for 0.5 | 100 to 113 ms; 521 to 545; 507 to 542 | Five replicas, 500 publishes a second, not waiting for answers; 2 runs. In the simulator, a publish that was already sent to a silent leader is answered 504 and stored by its retry within 650 ms |
| Elections in 10 minutes at 50,000 events a second | none | None after forming. 21,000 publishes got 429 in the last 25 s, as the shared disk ran short | `bench/publishing/publish-rate 50000 200` with 10,000 viewers on one 8-core machine; 1 run |

## The simulator

At 890aac8, 20,000 seeds (1 to 16,800 and 100,000 to 103,199) took about 2 core-seconds each, and
**49 failed**. None lost, repeated or skipped an event.

| Seeds | What failed |
|---|---|
| 29 | A piece reached a region twice, with no failure that the judge knew of |
| 11 | A subscriber was told less lag than it had |
| 4 | The cluster did not settle after the faults |
| 2 | An epoch changed although the history was whole |
| 2 | An advert could not be read after a jump of the clock |
| 1 | A gateway took its subscribers back to an earlier epoch |

## The client port

*Shared,* 2 cores a replica; one run each unless said.

| | Goal | Reached |
|---|---|---|
| 15,000 return after 20 s with TLS and tokens, before the work on storms | 10 s | 6.4 s at 10,000 events a second; **13.4 s** at 15,000 on a busier machine |
| A stalled reader | 64 KiB | In the kernel 8 to 28 KiB, and under TLS 10 on average and 22 at most. At most 20 of ours |
| Replay over a 100 ms round trip | | 28 MB/s; 2 runs |
| One board of 10,000 at a million deliveries a second: p99 | | WebSocket 75 ms, server-sent events 87, TLS 130 |
| 64 KiB events, 10,000 deliveries a second | | 0.37 core; p99 47 ms |
| 10,000 topic switches a second asked for | | 0.62 core; p99 28 ms |
| History: the latest cursor; a page of 100 | | 35,000 a second at 18 µs; 5,700 at 248 µs |

## Storms, slow readers and retention

*Pinned,* at b89d69a, under the whole feed of 150,000 events a second. `bench/viewers/one-replica` runs the
same workloads on one machine. The replica is home to one event in 201, so it remembers few keys.
Nothing was lost, and no client was reset.

### 15,000 return after 20 s

`storm.yaml`: six topics each, while 3,000 stay. Each is a process's first storm, and the commits took turns.

| | Goal | e926733 | b89d69a |
|---|---|---|---|
| 99.9% caught up, seconds | 3 | 6.3, 7.5, 6.6, 7.6, 6.6 | **4.3, 5.0, 4.3, 4.4, 5.3** |
| p99 of those who stayed, ms | calm + 100 | | **141, 153, 167,** 116, **141** |
| The same when calm | | | 34, 32, 35, 32, 30 |
| Bytes from other replicas, against calm | no rise | | 1.00 times |

*Quiet,* with `bench/viewers/one-replica` at 2ca1220, four runs took **3.1, 3.7, 3.4 and 3.3 s**. Those who stayed
had a p99 of 96, 146, 134 and 90 ms, against 45, 63, 54 and 61 when calm.

These runs predate the shared passes; [0.3.0's runs](#gateways-and-storms) time those on a
slower rig. The storm is bound by the two cores. [The journal](storms.md) has its profile.

### The same after 9 minutes

`cold-storm.yaml`: the 20 GB log is dropped from the page cache first. The machine's host may still
have cached the virtual disk, hence the cap on it.

| | Goal | Reached |
|---|---|---|
| All caught up, seconds | 60 | 48, 49.5 and **74**; the last on a machine where the feed alone took 0.9 core, not 0.6. At e926733, 93 |
| Read from disk | | About 21 GB |
| p99 of those who stayed | | 106 to 274 ms |

### 5,000 readers stall or trickle for 10 minutes

`slow-readers.yaml`; one run, on the slower machine.

| | Goal | Reached |
|---|---|---|
| Memory for each | 64 KiB, then flat | About 37 KiB, and flat: 21 in the process and 13 to 16 in the kernel |
| The others' p99, by the minute; 49 ms when calm | unchanged | **44 to 117 ms**. At 2a094b3 it was 73 in the first minute and then 20 to 33, against 64 when calm |
| When all 5,000 then catch up at once | | The others' p99 was **162 to 385 ms**. About 100,000 publishes got 429, as the machine's disk ran short |

### Half an hour on 20 million topics

`window.yaml`, with no cap on the disk; one run, of 288 million events.

| | Goal | Reached |
|---|---|---|
| Memory from minute 12 | flat | 2,037 to 2,039 MiB |
| Disk from minute 12 | flat | 23.5 to 24.2 GB |
| Collector pauses, mean and longest | none from expiry | 12.8 and 36 ms before expiry began; 12.4 and 39 after |
| Delivery p99 | | 13 to 31 ms |
| The process, with its 10,000 viewers | 0.4 core for the feed | About 0.57 core |
| Restart with that window under the feed, to ready | 10 s | 4.0 s warm, 5.2 s cold |

*Shared:*

| | Goal | Reached | Runs, commit |
|---|---|---|---|
| Opening with 15.6 million keys (`IndexBench`) | 10 s | 5.4 to 8.5 s warm, 6.5 to 10.0 s cold | 3, 003e78e |
| Bytes between regions | a third of the payload | **0.51 to 0.53**: 201 to 208 bytes an event | 4 |

### Topics that are used once

*Shared,* on cores that builds were also using: `bench/publishing/topic-churn 200`, one run. Each replica has 2 cores and is sized for 8 GiB.

| | Goal | Reached |
|---|---|---|
| New topics a second, over 194 million | 200,000 | **171,000** |
| A publish to an idle topic while 125,000 a second are made, p50 and p99 | 20 ms | **49 and 169 ms** |
| Memory and disk with 200 million | 8 GiB | 1.6 GiB and 5.4 GB |
| Until an empty replica of another region has them all | | 74 s, in 2.3 GiB |
| From a kill until it serves them again, with its files of heads out of the page cache | | 15 s |

With cores of its own, `JAVA_OPTS=-XX:MaxRAM=1g bench/publishing/topic-churn 10` made 234,000 a second. A publish to an idle topic took 4.3 ms, and 10.7 at p99; while 191,000 new ones a second were made, **26 and 78 ms**.

## Link faults

At 890aac8, on one otherwise idle 8-core virtual machine for each run: regions of three, over a
network that delays, caps and drops real 1,500-byte packets behind a queue of 100 ms. Lisbon's feed is
48 Mbit/s in events of 8 KB, and takes 200 ms to Sydney, or 225 through Virginia. Each figure is the
p99 of the worst 5 s from the moment of the fault, in ms. The two versions took turns, and all runs
are shown. That rig is not in the repository; `bench/regions/links` runs the same cases on the dev cluster.

| | Goal | Now | 0.1.1 |
|---|---|---|---|
| Capped at half the feed | 750 | 684, 686, 688 | 2,638, 2,691, 2,696 |
| Capped at a tenth | 750 | 701, 719, 724 | 4,018, 5,001, 5,066 |
| Cut | 750 | 656, 671, 746 | 2,127, 2,181, 2,197 |
| Its delay jumps to 1.5 s | 750 | 642, 649, 650 | 2,159, 2,164, 2,216 |
| Two paths, with room only together | 1,500 | 1,414, **1,861, 2,108** | 13,536, 15,752, 16,043 |
| Five regions at 24 Mbit/s, and the home's egress capped at half of direct fan-out | 1,500 | 1,245, 1,278, 1,492 | 3,466, 3,910, 3,992 |
| The only link loses 0.5% | 300 | 226, 228, 231 | 13,989, 14,197, 22,671 |
| A burst on a link that was idle | | 222, 223, 233 | 305, 312, 317 |

Sydney took in 1.23 times the feed's bytes with headers and parity, and 1.37 times on the lossy link.
An earlier egress run, in which the machine stalled for 1.4 s, took **3,249**. Nothing was run with 40
replicas a region.

`bench/regions/links` at 8e55e99, on the same machines; one run, or two where shown. Nothing was lost.

| Case | Worst 5 s p99, ms | |
|---|---|---|
| `calm`, with uneven traffic and some large events | **229, 229** | The goal is 225 |
| `reorder`; `jitter` | 227, 227; 245, 254 | |
| `policer`; `changing-cap` | 618; 688 | |
| `deep-buffer` | 2,040 | What is in the buffer is waited for |
| `healing`, after 30 s cut off | | Over a second late for 10 and 13 s |
| `rival-detour`: a modelled CUBIC download shares the link | 676 | The download got 34 Mbit/s |
| `rival`: the same, on an only link of 64 Mbit/s | **14,680, 15,598** after 60 s | The download got 14 and 16 Mbit/s |
| `egress` | **37,487** | The cluster and its emulator took 7.1 of the 8 cores |

## The disk alone

*Shared,* 2 cores, ext4 on a virtual disk; the test class `lantern.disk.DiskBench`. Three runs unless said.

| | Mode | Reached |
|---|---|---|
| 24 MB/s over 40 lanes: append to synced | `feed 30 6000 10` | p50 0.4 to 1.1 ms, p99 7.6 to 38 ms; 770 fsyncs a second; 0.12 to 0.14 core |
| Idle | `feed 10 77 100` | 80 fsyncs a second; 0.04 to 0.05 core |
| Opening 14 GB, cold | `fill 14`, `read` | 0.90 to 1.04 s |
| One 6 KB entry at random | `read` | 16 µs warm (1 run); 95 to 152 µs cold |
| 200 bytes of an entry | `read` | 2.1 µs warm (1 run); 15 to 19 µs starting cold |
| A lane in order, checksummed | `read` | 1,415 MB/s warm (1 run); 677 to 1,010 cold |
| Writing flat out | `fill 14` | 456 MB/s (1 run) |

## Operating

*Shared.*

| | Command | Reached |
|---|---|---|
| Planned changes under 8,000 to 10,000 events a second | `scripts/operations-run` | Nothing lost, no reset, and no failed publish on replicas that stayed up: 4 runs, 151 million deliveries |
| Checking a token | `mvn test -Dtest=TokenCost` | HS256 12 to 16 µs, RS256 45 to 49, ES256 84 to 98; 2 or 3 runs |
| A new key or certificate in use; goal 10 s | | 2.2 s; 1 run |
| An empty replica, from launch to ready | `./lantern serve` | 1.1 s; 3 runs |
| The dev cluster of 5 x 3 | `./lantern dev` | 1.8 GB; ready in 5 to 11 s; 2 to 2.75 cores when idle at first. A replica settles at 0.06 core after 90 s |

## At ten times the size

Calculated from the figures above; none of this was run.

1. **Ten times the events** gives way first, everywhere at once. At 201 bytes an event the feed would
   be 300 MB/s, and five regions with 1 Gbit/s each can carry 156. Each replica would need about
   5 cores to take it in, and 230 GB for 10 minutes. The links alone end at about 775,000 events a
   second, and a 2-core replica well before that.
2. **Ten times the viewers** needs 400 replicas a region. A lane's leader or puller sends each batch
   to every neighbour: 40 MB/s today for a lane of a home with 41,000 events a second, and then
   400. Doubling that home's rate at full scale already brought refusals. [Gateways](../design/gateways.md)
   avoid that, but then all replays rest on a few replicas.
3. **Ten times the topics** is 5 GB of files on every replica, as [measured](#topics-that-are-used-once).

## Gateways, before slices

Five replicas of 8 cores, and gateways of 2 cores sized for 1 GiB, each with 15,000 viewers. A home 100 ms away publishes 150,000 events a second. Peer TLS is on; tokens and client TLS are off. The machines were virtual, with a tunnel for a network and an MTU of 9,000. One run each, of `bench/workloads/gateway-region.yaml`; see [the method](../design/load-generator.md#on-many-machines).

| Gateways | Viewers | Deliveries/s | p99 | A gateway | A replica |
|---|---|---|---|---|---|
| 10 | 150,000 | 191,000 | 167 ms | 0.36 core, 6.4 MB/s, 270 MiB | 1.05 cores |
| 35 | 525,000 | 669,000 | 255 ms | 0.34 core, 6.4 MB/s, 270 MiB | 1.5 cores |
| 100, at 40% of the rate | 1,500,000 | 750,000 | 138 ms | | |
| 100 | 1,500,000 | 1,750,000 of 1,910,000 | **37 s** | 0.42 core, 7.8 MB/s, 290 MiB | 2.7 cores |

The replicas give way first. With 20 gateways each they kept up for 6 s. Then one fell behind, its gateways moved, and the replays that followed were more than the region could work off in a minute. The advice was then a few gateways for each replica.

| Half the viewers return after 20 s | 99% have caught up in |
|---|---|
| 10 gateways | 9.4 s, with the gateways at 0.6 core and the generators' connections coming slowly |
| 35 gateways, as a replica is killed | Over 50 s |
| 100 gateways, already behind, as a replica is killed | Over 50 s |

Gateways moved too eagerly in those two, and new rules came of them; [the journal](gateways.md) has the story.

On one machine that was shared with other heavy work, at a third of that feed and on fewer topics:

| | `bench/viewers/gateways 1 bench/workloads/…` | Result |
|---|---|---|
| From launch to ready | `gateway.yaml` | 1.2 to 2.0 s |
| 11,000 viewers and 19,000 deliveries/s, at 25,000 and 50,000 events/s | `gateway.yaml` | 0.53 and 0.56 core, two thirds of it in the kernel's loopback |
| 15,000 return after 20 s | `storm.yaml` | 4.3 and 15 s; 540 MiB |
| 15,000 return with 9 minutes to read | `long-storm.yaml` | 26 to 41 s; 560 MiB |
