# Forty machines, on hosts with nothing to spare

## The run

Sydney has 40 replicas, each pinned to 2 cores of a 3-core virtual machine, and 440,000 viewers with tokens and TLS. Four other homes of five 8-core replicas feed it, over links of 120 to 200 ms. Together they publish 150,000 events a second, and Sydney delivers 665,000. Pages' round trips are on, and their 2 s heartbeat is not. The MTU is 9,000. The workloads are `one-region.yaml` and `one-region-trouble.yaml`, with their `.faults` files, played by `bench/machines/region`.

There is no load balancer, so viewers and publishers go on dialling replicas that are dead or unready. The generator says that its 200 publishing connections ran short in the cold start, the storms and the deaths, so those phases' figures are upper bounds.

**The hosts were the limit.** The network is a tunnel that took 0.9 of each machine's 3 cores, and other tenants stole 0.15 to 0.4 from the median machine and up to 1.6 from the worst. Only the flap's goal for latency was met on them.

## Results

Each figure is the worst pair's p99 in its worst 5 s, link included, in one run. 0.3.0 is 2733247, and this version is 50e9c3d. They ran on the same hosts, half an hour apart. The run of 0.3.0 did not reach its summary, so its figures are the range of each second's p99.

| | Goal | 0.3.0 | This version |
|---|---|---|---|
| Into the median replica | 14 MB/s | 28.4 | 13.1 |
| The busiest, in and out | 28 MB/s | 83 | **37** |
| The median folder after a minute | 0.42 of 0.3.0's | 1.78 GiB | 0.79 GiB, or 0.44 |
| The median replica's cores | 0.65 of 0.3.0's | 1.35 | **1.01, or 0.75** |
| A cold start, from the fifth second | 1 s | 5.6 to 33 s | **4.6 s**; 8.1 in the second workload |
| Calm | 0.25 s | 16 to 28 s | **0.90 s**; 0.72 in the second workload |
| One host shares each core with three busy loops, from 5 s on | 0.25 s | 8.8 to 16 s | **3.4 s**; 1.0 over the 15 s |
| Three do | 0.25 s | | **8.2 s**, and **10.6** as they recover |
| A replica dies | 0.5 s | | **1.5 s** |
| 220,000 return at once: 99.9% are back after | 3 s | | **28 s** |
| Everyone's p99 meanwhile | 0.75 s | 9.8 to 14 s | **2.9 s**; 2.4% of publishes refused |
| 13 of 40 die | 1 s | 20 to 39 s | **8.0 s**; no reset |
| Acknowledged, over the whole run | | 90% | 98.7% |
| The link from Lisbon flaps | 1 s | | 0.87 s |
| Then the storm, as a replica dies | Calm in 10 s | | **5.0 s**, and still 2 to 3 s after 25 s, when the burst began |
| A home publishes 2.5 times as much, before that storm has cleared | 1 s | | **2.9 s** |
| A column is killed, and returns empty 10 s later | No reset | | No reset. Its lanes were still catching up 40 s later; the others' p99 was **5.4 s** while its 114,000 viewers moved |

![The first workload](plots/forty-faults.svg)
![The second workload](plots/forty-trouble.svg)

Nothing was lost, repeated, reordered or reset in the 244 million deliveries of those two runs, or in any other run that reached its audit.

With half the feed and half the viewers (8ec03d8 against 0.3.0, one run each, back to back), neither collapses:

| | 0.3.0 | New |
|---|---|---|
| Cores | 1.01 | 0.92 |
| Calm | 1.96 s | 0.38 s |
| One slow host | 1.46 s | 0.35 s |
| Three | 1.10 s | **2.49 s** |
| A replica dies | 0.77 s | 0.55 s |
| 110,000 return: p99 meanwhile; 99.9% back after | 3.06 s; 15.7 s | 0.93 s; 11.5 s |
| 13 die | 3.75 s | 2.26 s |

## How it got there

| Build | What was new | From a cold start at the full feed |
|---|---|---|
| 2733247 | | Collapsed: 12 to 17 s after 50 s |
| 6a56a23, not on the main line | Columns, and passing on | Collapsed: 30 s and rising. Status frames outnumbered deliveries, 850,000 a second to 550,000. G1's refinement took 0.2 core, and takers changed source 1,190 times in a minute |
| 40b89a5, columns on | Steadier statuses; sickness by waits | Collapsed, worse than 0.3.0: replicas fell sick and recovered 179 times in 55 s, and Lisbon's feed was 12 s behind because rate control read a starved tunnel's drops as a full link |
| dd6448f, columns on | A heap that is grown at the start, the door, cheaper TLS writes, and mends to all three control loops | Under 1 s after 11 s; 1.2 s when calm. A starved host's viewers were 20 s behind, and it never sent them away |
| 8ec03d8 | It sends viewers away by their own lag | 1.2 to 2 s with no fault, while 0.42 core was stolen |

The first three ran on one set of hosts, and the rest on another. Several changes landed between any two runs, so no gain here belongs to one of them; their own entries have those.

## Wrong guesses

**That bytes were the cost.** Columns more than halved them and saved a quarter of the processor. A ramp on the first hosts showed why: a replica used 1.05 cores at a fifth of the feed, and 1.19 at all of it. On oversold virtual machines the price is for each wake-up, system call and packet, and a replica makes about as many at any load, because its threads turn as often as they may. The profile when calm, in cores: the client port 0.27, of which `send` is 0.10; the core thread 0.17; taking slices 0.07; applying 0.07; the compiler 0.06; writing segments 0.045; cutting slices 0.04.

**That control loops which work beside one slow host work among forty.** Each of three (sickness, a taker's choice of source, the relay's rate) moved work away from a slow replica to another as slow, and the move was itself the load. Only these machines showed it. Each now has a scenario in which every host is saturated.

## Left

- A pace for every thread and peer that widens when processors are short. Doubling the core's alone saved 12% and doubled the latency.
- Sydney's own acknowledgements have the worst tail. One replica once sent 36 MB/s against a median of 10, probably a saturated leader that had fallen back to direct sends.
- A starved host takes 10 s or more to shed its viewers, and goes on taking publishes.
- Three runs overlapped their faults with other phases, because the viewers connected late and the faults are timed from the planned start. Those are left out of the first table.
