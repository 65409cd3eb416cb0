# Measurements of 0.4.0

[Performance](../docs/performance.md) has the current figures.

Latency runs from the moment that an event was due to be published to the subscriber's read, and every delivery is checked. A cell lists every run, or their range. Misses are in **bold**. A *floor* is the least that the work can take, timed on the same machine or worked out; a dash means that none is known. The *full feed* is 150,000 events a second, of 400 bytes.

- The machines are shared AMD EPYC virtual ones, whose speed differs and drifts by up to two times. Compare a figure with its floor, and not with another table's.
- Figures were taken on builds of 0.4.0 as it was made, and not all again on the last. [Earlier measurements](earlier-measurements.md) names the builds, and compares them with other releases.
- No workload has pages' pings every 2 s, so real pages cost more.
- A *separate rig* is one that is not in the repository.

## A region of 40 machines

One region at its share of full scale: 40 replicas of 2 cores, the full feed, and 440,000 viewers with tokens and TLS, who get 665,000 deliveries a second. Four other homes are 120 to 200 ms away. [`bench/machines/region`](../design/load-generator.md#on-many-machines) played `one-region.yaml` and `one-region-trouble.yaml`, **once each**. Nothing was lost, repeated, reordered or reset in their 244 million deliveries.

[The hosts had nothing to spare](forty-machines.md): the network's tunnel took 0.9 of each machine's 3 cores, and other tenants up to 1.6. There was no load balancer, and the MTU was 9,000. The generator ran short of connections in the cold start, the storms and the deaths, so those times are upper bounds.

A time is the worst pair of regions' p99 in its worst 5 s, unless it says otherwise. Its floor is the link's 0.2 s. The last column is a single run of an earlier build, eased to half the feed and half the viewers.

| | Goal | Reached | At half the load |
|---|---|---|---|
| Calm | 0.25 s | **0.90 s**; **0.72** in the second workload | **0.38 s** |
| A cold start, from the fifth second | 1 s | **4.6 s**; **8.1** in the second workload | |
| One host shares each core with three busy loops, from 5 s on | 0.25 s | **3.4 s** | **0.35 s** |
| Three do | 0.25 s | **8.2 s**, and **10.6** as they recover | **2.49 s** |
| A replica dies | 0.5 s | **1.5 s** | **0.55 s** |
| 13 of 40 die | 1 s | **8.0 s** | **2.26 s** |
| Half the viewers return at once: 99.9% are back after | 3 s | **28 s** | **11.5 s** |
| Everyone meanwhile | 0.75 s, and none refused | **2.9 s**; **2.4%** of publishes refused | **0.93 s** |
| The link from Lisbon flaps | 1 s | 0.87 s | |
| Then that storm, as a replica dies | Calm in 10 s | **5.0 s**, and still **2 to 3 s** after 25 s | |
| A home publishes 2.5 times as much, before that has cleared | 1 s | **2.9 s** | |
| A [column](../design/columns.md) is killed, and returns empty 10 s later | No reset | No reset. Its lanes were still catching up after 40 s, and the others took **5.4 s** while its viewers moved | |
| Publishes acknowledged, over the first workload | | 98.7% | |
| The median replica's cores | 0.88 | **1.01** | 0.92 |
| MB/s into it | 14 | 13.1 | |
| The busiest's MB/s, in and out | 28 | **37** | |
| The median data folder after a minute | 0.75 GiB | **0.79 GiB** | |

## A replica

One replica of 40 on 2 cores of a 32-core machine, with peer TLS and 2,000 sockets, and links with no delay. Three neighbours are real, and the rest are stand-ins, in [a separate rig](a-replica-and-its-floor.md#method). Its cores leave out the client port, the compiler and the index thread. The floor is the kernel's work alone, from `bench/floors/replica-floor.c`. Of the p99, 12 to 24 ms is [the gap between batches](the-gap-between-batches.md).

| | Goal | Floor | Reached | With two rigs on the machine, which saturated the stand-ins |
|---|---|---|---|---|
| Cores at the full feed | 0.35 | 0.025 to 0.048 | **0.56, 0.49, 0.45** | **0.60, 0.53, 0.54** |
| The same, with no segmentation offload | 0.5 | – | | **0.78, 0.71, 0.70**; one run fell 3.6 s behind |
| p99 at the full feed, ms | 40 | – | **45, 44, 43** | **295, 303, 224** |
| p99 at 5% of it, ms | 20 | – | **40, 37, 37** | **72, 99, 72** |
| Collector pauses, ms a second | 2 | – | 1.5, **3.2**, 1.1 | 1.6, 1.6, **2.8** |
| The longest pause, ms | 15 | – | 9, **18**, 7 | 8, 8, 12 |

| | Goal | Floor | Reached | Method |
|---|---|---|---|---|
| Cores of three replicas at 1,500 single publishes a second | 0.7 | 0.19 to 0.32 | **1.29, 1.26, 1.65** | `bench/regions/small-region`, 8 cores. On a starved 32-core host, **1.13, 1.37, 1.52** |
| Their acknowledgements' p99, ms | | – | 19, 20, 20 | The same |
| Cores of an idle replica of 40, without the compiler | 0.04 | 0.005 to 0.025 | **0.154** | `bench/regions/idle 40`, on a busy machine, before a small saving; one run |
| Cores of an idle `./lantern dev` | 1 | – | **4.01, 3.97, 5.50** | `bench/regions/idle dev`, 8 cores |
| MB/s that a leader of 40 sends, at 30,000 events a second | | – | 17.7, 16.6, 15.4 | `bench/publishing/leaders 40`, on 32 saturated cores |
| From launch to ready, alone | | – | 1.4 to 2.0 s, in 108 to 118 MiB | 2 cores, without `lantern prepare`; six runs |
| As one of 16, with the rest down | | – | 5.9 to 6.7 s, in 1,162 to 1,282 MiB | The same; three runs |

## Deliveries and storms

One replica on 2 cores at the full feed, over loopback. In a storm (`storm.yaml`), 3,000 viewers stay and 15,000 return at once, each lacking about 24 events. *Cold* is a process's first storm. The viewers were [a separate client in C](port-costs.md#method); `bench/viewers/one-replica bench/workloads/storm.yaml` plays the same storm. `bench/floors/port-floor` gave the floor before each run. Plain and TLS ran on different machines.

| | Goal | Floor | Reached | Median, in floors |
|---|---|---|---|---|
| CPU for a delivery, µs | 1.45 floors | 14.3, 13.5, 12.9 | 17.1, 19.1, 18.9 | 1.4, on a machine whose floor is high |
| With TLS | 1.46 floors | 12.8, 11.5, 11.2 | 20.2, 21.2, 19.9 | **1.8** |
| CPU for a returning viewer, µs | 3.3 floors | 95, 93, 94 | 478, 605, 607 | **6.4** |
| Cold | 4.1 floors | The same | 697, 667, 795 | **7.4** |
| With TLS | 1.9 floors | 282, 242, 250 | 883, 814, 705 | **3.3** |
| With TLS, cold | 2.3 floors | The same | 1,093, 1,126, 1,160 | **4.5** |
| One event to 10,000 sockets: p99, ms | 1.6 floors | 57, 56, 60 | 93, 101, 76 | 1.6 |
| The same, in a new process's first seconds | | The same | 188 to 213 | |
| p99 of those who stay through a storm, ms | | – | 128 to 628; once 1,586, and once 4,134 when cold | |
| The same with `-Xms1500m -XX:+AlwaysPreTouch` | | – | 82 to 136, in six storms | |
| Viewers dropped in a cold TLS storm, on the slowest machine | | – | 0, 1,989, 3,019 | |

The goals were set as 11, 13, 200 and 400 µs and 60 ms on a faster machine, and are eased here to the same multiples of the floor. As times, **all were missed**. The dropped viewers had most likely passed the 10 s that a handshake may take.

### Beside NATS and Nchan

One server at a time on 2 cores, with 10,000 WebSocket viewers. Lantern fsyncs; NATS core and Nchan write nothing to disk. There was one run on each of two slow machines, from a separate generator in C; `bench/peers/compare` runs the same shapes. Lantern lost nothing.

| Lantern over the better peer | Goal | First machine | Second |
|---|---|---|---|
| Deliveries a second at a p99 under 100 ms, on many small topics | 1.5 | **1.18** | **0.82** |
| The same, with mixed traffic | 2 | **1.45** times NATS; Nchan never met that p99 | **1.73** |
| CPU for a delivery at 20,000 a second: small topics; mixed | | 1.06; 0.89 | 0.95; 1.09 |
| Time for 10,000 viewers to resume | | 0.37 | 0.48 |
| One event to 10,000 sockets: p99, beside Nchan's | | 117 ms, beside 89 | 95 ms, beside 126 |

## Overload

Three replicas of one core, which store about 30,000 single events a second, are offered 2.5 times their capacity for 5 s. Publishers give up after 1 s, and try five times. The generator is a separate one in C, on an 8-core machine; `bench/publishing/goodput` offers such loads in steps. The floor is [what refusing costs](past-the-capacity.md#the-floor-that-refusing-sets), from `bench/floors/refusal-floor.c`.

| | Goal | Floor | Reached |
|---|---|---|---|
| Acknowledged within 1 s, as a share of the capacity: pipelining publishers | 80%, or the floor | At most 77 to 91% | **76**, 92, **31**, 197, **54**, 106, **63**, 91%. Over 100 means that the capacity was found too low |
| Publishers that reconnect for each try | The same | None, if every try is refused at once | 70, 80, 74, 79, 78, 87, 68, 91% |
| The rest are refused after, at p99: arrays, or through gateways | 100 ms | – | **0.1 to 0.5 s** |
| Pipelining | 100 ms | – | **0.25 to 0.65 s** |
| Reconnecting | 100 ms | – | **About 1 s, and half of those tries get no answer** |
| Back to normal after the last retry | 2 s | – | 0 to 2 s; **2 to 3 s** on another machine |
| Viewers' p99, from the try that was stored | 250 ms | – | **200 to 560 ms**, beside stragglers of **7 to 14 s** among reconnecting publishers |
| A viewer returns during the spike, at p99 | | – | Under 0.1 s on gateways; 7 to 8 s on a replica whose publishers reconnect |

In one more run, whose machine waited 188 s for its host, **almost nothing was stored and the generator's check failed**. Which count failed was not kept, so the stall is only the suspect.

| | Goal | Reached | Method |
|---|---|---|---|
| Events a second acknowledged within 1 s, from twice the capacity on | | 22,000 to 40,000; 10,000 to 17,000 as the overload begins | [`bench/publishing/goodput`](past-the-capacity.md#goodput-against-the-offered-load), with 16,000 connections a replica, on a busy 32-core machine; three runs |
| The share in time, in the 5 s after its last retry | All | **88 to 98%** | The same |
| Simulated overloads that meet every limit | All | **58 and 63 of 64**. The rest were at over 3.4 times the capacity | `scripts/simulate FIRST 64 overload` |
| A quiet project's p99, beside one that offers 3 million events a second and stores 184,000 | 50 ms | **68 ms**; **54 to 83** on earlier builds | Three 2-core replicas, in a separate rig; one run |
| A resume on a gateway, beside 15,000 viewers who want 1 GB/s | 100 ms | p50 20 to 42 ms; at worst **107 to 177** | One saturated core, in a separate rig; three runs |
| The same on a replica | 100 ms | p50 29 to 79 ms; at worst **257**, and **1,200** on an earlier build | The same; two runs |
| Others' live events on that gateway, at worst | | 1.6 s | The same |
| A resume beside 150 slow replays | 100 ms | p50 8 ms; at worst 38 on a gateway, and 10 on a replica | 8 cores, in a separate rig; one run |

## Slow and failed replicas

| | Goal | Floor | Reached | Method |
|---|---|---|---|---|
| One host of three is slow: the others' p99, ms | 50 | – | 34, 40, 39, 37, 39, 42 | 90,000 events a second, and six busy loops on each of its cores. A separate rig, on 8 cores |
| A second slow host is found after, s | 2 | – | 1.3 in three runs | The same rig |
| p99 of all viewers from 10 s on, with a third on the slow host, ms | 250 | – | 111. Earlier builds gave 79, and **381** with 35,167 publishes refused | `bench/regions/trouble slow`, with 3 busy loops a core; one run each |
| The same with 12 loops | 250 | – | **4,293**, with 249,601 refused | The same; one run |
| Every host stalls for 20 to 120 ms at a time: events that were sent and never stored | None | – | **700 to 3,100** of 46,000 in five runs of eleven, probably as 429s. In three more, on the slowest machine, p99 was **1.2 to 1.8 s**. Nothing acknowledged was lost | A separate rig, on 8 cores |
| The hop to another column adds, ms | | – | 1.7 at p50, and 4 at p99 | A region of 40 on one 32-core machine, eased to 400 events a second from a home 30 ms away. A separate rig; three runs |
| A keeper is killed: the latest event, ms | 500 | The link's 30 | 89, 61, 100 | The same |
| One freezes | 500 | 400 of silence | **577, 556**, 484 | The same |
| 13 of the 40 are killed | 1,000 | The link's 30 | 247, 213, 241, with no reset | The same |
| A column is lost for 25 s, and returns empty: all are level after | No reset | – | 5.6 to 6.2 s, with no reset. Other lanes' p99 rose from 48 ms to 210 to 277 | The same, with 10 s retained |
| A keeper among 16 is killed: the latest event, less the link, ms | 500 | – | 87 to 465 | One 8-core machine, and a link of 200 ms. A separate rig; six tries |
| One freezes | 500 | – | 162 to 445; **616 and 753** when it also pulled a lane. An earlier build gave **842** | The same |
| 13 of 40 fall silent, with a puller and its standby, ms | 1,000 | 400 of silence, and two round trips | **1,007** | Simulated, on a link of 166 ms (`ColumnFaultTest`) |

## Link faults

The p99 of the worst 5 s from the fault, in ms, on a 200 ms link. The simulator's figures are of eight seeds of `scripts/simulate FIRST 8 strain FAULT`. The real processes ran in network namespaces, in a separate rig that delays and drops real packets; `bench/regions/links` runs cases like these on the dev cluster. By arithmetic, a detour after a full queue has [a floor of about 630 ms](shedding-copies.md#the-problem).

**Most real runs are noisy.** The 8-core machines were 97% busy in the cases with five regions. The 32-core one ran four cases at once, unless a cell says *alone*, and its measuring processes then stalled for up to 3 s.

| Fault | Goal | Simulated | Real, on 32 cores | Real, on 8 cores |
|---|---|---|---|---|
| A link that carries 48 Mbit/s is cut (`cut`) | 900 | 519 to 552 | | 859, **938**, 816 |
| It is capped at half the feed (`half-cap`) | 900 | 662 to 669 | | 687, 807, 760; on an earlier build **1,254, 1,078**, 798 |
| It is capped far below that | 900 | | | **1,286, 1,297**, 900, **1,073** |
| Two paths have room only together (`two-caps`) | 750 | 673 to **813** | **2,724, 1,752, 912** | **1,045, 3,153, 886, 797, 2,639, 1,063** |
| A home's egress is capped below what sending to each region needs (`egress`) | 1,000 | 669 to 704; on an earlier build also **1,143 and 1,452** | Alone: 717, 753, 709, 691. Otherwise **1,689, 3,045, 1,809** | **1,768, 2,561, 3,542, 5,135; two more failed with 429s** |
| A home bursts past its egress (`egress-burst`) | 1,000 | 550 to 726 | Alone: 715. Otherwise **1,457, 1,358**, 822 | **1,010, 4,995, 3,491, 2,807, 3,718** |
| 15 s after a cap ends, on a link of 100 ms | 130 | | 119, 118, 119, 114 | 117, 118, 124, 127, **261** |

| Simulated | Goal | Reached |
|---|---|---|
| A region catches up in its allotted time, under random caps (`scripts/simulate FIRST COUNT recovery`) | Always | **[Several in 100 are late](sweeping-the-simulator.md#the-sweeps-of-040-and-050)**; on an earlier build the worst took 51.5 s, of 13.1 allowed |
| Events' share of an only link of 0.4 Mbit/s | 80% | **40%** |

## Clients and the outbox

`npx tsx clients/bench/outbox.ts` times one relay on PostgreSQL 15, eased by turning its fsync off. Three runs, on a quiet 32-core machine. There are no goals or floors.

| | Reached |
|---|---|
| From a commit to the page, ms | p50 19, 19, 20; p99 35, 35, 37 |
| The same p99, while another home is frozen | 76, 34, 35 |
| Rows a second from a backlog, on one board | 33,000, 30,300, 30,200 |
| On 1,000 boards | 19,300, 22,300, 19,800 |
| On 20,000 boards | 24,300, 24,700, 22,800 |
| The application's edits a second, with the outbox's triggers (`pgbench`, 4 clients) | 14,800, 14,700, 14,000 |

| | Goal | Reached | Method |
|---|---|---|---|
| A viewer is offline in a rollout behind a proxy | 2 s | 0.9 to 1.8 s | `npm run bench:rollout`, on a busy machine; one run |
| The client port's cores for 11,000 TLS viewers, without and with [pages' round trips](earning-live.md) | | 0.114 and 0.193 | 3,700 deliveries a second; one run each |
