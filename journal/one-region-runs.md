# One region of 40, on real machines

[The load generator's notes](../design/load-generator.md#one-command-on-each-host) have the method.

## A trial on ten hosts

**The question.** `bench/machines` has only been rehearsed on loopback. Does a kit start on hosts that have nothing else, do both builds run from it, and does a cut that is caused from outside line up with its phase? Ten hosts answer that at a tenth of the price of finding out on 96.

**The answer is yes.** Lisbon and Sydney had three replicas each, 400 ms apart, with 33,000 viewers in Sydney and 20,000 events a second. Each build ran once, and neither lost an event. "Before" is a43b692d, which has the seals and the new admission window, but no speed work.

| | 0.5.0 | Before |
|---|---|---|
| A replica's cores, calm | 1.23 | 1.34 |
| 16,500 viewers return: 99.9% are back | 9.7 s | 12.1 s |
| After a 20 s cut: level; publishes refused | 4 s; 19,390 | 7 s; 5,300 |

What it taught:

- Training two builds and touching the memory takes up to 3 minutes a host, which is a third of a run's price.
- In the storm the process used only 1.44 of its 2 cores. The port has one thread for viewers, and the generator's viewers now make the post-quantum key exchange that browsers do. So storms are not comparable with runs of the earlier generator.
- Even a region of three refuses its own publishes while it heals, and one replica called itself sick then.

## The same build on one machine

Three runs each of `bench/viewers/steady`, in turns, of 0.5.0 and of 3c3069df, which is close to "before":

| | 0.5.0 | 3c3069df |
|---|---|---|
| A replica's cores | 1.247, 1.282, 1.239 | 1.277, 1.273, 1.325 |
| p99; an acknowledgement's p99 | 70 to 82; 37 to 43 ms | 70 to 74; 39 to 42 ms |

All six runs said that the generator ran out of connections, in a phase that was not kept. The workload had 64. It now has 300.

## The first run after the beat, the paced backlog and the one judge

**The questions.** Forty replicas cannot carry the full feed on one machine, so only real hosts can answer these.

1. What does a replica of 40 now cost, beside 0.5.0 on the same hosts?
2. Does a returning region spare its own publishes and viewers, and how soon is it level?
3. Do starved and dying hosts cost less?
4. Should a new home have one lane or eight?

It needs the layout `one-region`: 96 hosts and 389 cores.

The four runs and their set-up took 177 core-hours. Each build ran once, with `one-region.yaml`. "Newer" is ca4a2ab9.

| What happens | 0.5.0 | Newer | Newer, with its cores to itself |
|---|---|---|---|
| Calm | 0.49 s | 0.74 s | 0.39 s |
| A replica's cores when calm: median; busiest | 1.03; 1.22 | 1.01; 1.22 | 0.97; 1.29 |
| An acknowledgement when calm: p50; p99 | 29; 241 ms | 27; 311 ms | 25; 179 ms |
| The first 5 s of load; publishes refused | 3.3 s; 49,000 | 2.8 s; 78,000 | 1.1 s; 11,000 |
| Half the viewers return: 99.9% are back after | 22.5 s | 20.1 s | 12.3 s |
| The same, a second time | 19.0 s | 15.0 s | |
| Three hosts are starved | 1.3 s | 1.2 s | |
| After a 20 s cut, the backlog is gone in | 21 s | 20 s | |
| Publishes refused meanwhile; viewers sent away | 76,000; 46,000 | 18,000; none | |
| 13 replicas are killed; publishes refused | 7.2 s; 3,200 | 7.1 s; 250 | |

- In the first two columns, the network's interrupts took half a core of each replica's two. The third run avoided that, and was shorter. In its calm and first 5 s, the generator may have added up to 0.15 and 0.3 s.
- These viewers act as pages do, with heartbeats and post-quantum TLS. So they cost more than those of the five-region run.
- No viewer saw a gap, a repeat or a wrong order. **But the first two runs failed their last check.** 45 s after the 13 replicas died, 2,800 and 516 of 2.7 million subscriptions had yet to catch up. Both counts were still falling.

### The answers

1. **A replica costs what it did:** 1.01 cores against 1.03. The port fell from 0.38 to 0.35. The core thread took 0.23 in both, and as much while Sydney was cut off and had only its own home to serve. So that cost is not the relay's bytes. It is either the home's own consensus, or the price of turning as often as the pace allows. The beat did not touch it.
2. **A returning region now keeps its viewers, and refuses a quarter as much. It is no quicker.** The backlog was gone after 20 s, against 21. By the report's rule, that no pair is ever again over 1 s, it was level after 35 s against 33, but that rule counts any later stall of a host.
3. **Starved and dying hosts cost as much as before.** When 13 died, acknowledgements took 7 s on both builds, from 7 to 9 s after the deaths, while 143,000 viewers were returning. Lanes were taken over within 0.21 s.
4. **Eight.** See below.

### Lantern had only three quarters of its cores

In every storm, Lantern took 1.44 cores and no more. `top` showed its two cores full, and the other two 60% idle. These hosts deliver the network's interrupts to their last two cores, and the script had assumed the first. The trial on ten hosts showed the same 1.44, and I wrongly blamed the port's one thread.

A third run put Lantern on the first two cores. The storm fell from 20.1 s to 12.3, and the cold start from 2.8 s to 1.1. The script now counts each core's interrupts, which has not been tried on such hosts. 0.5.0 was not run that way, so the third column has no control.

Even then a replica took only 1.52 cores in the storm's 15 s, of which the port had 0.55. A storm gets only what the other threads leave, so the replica's fixed cost is the storm's problem too.

### One lane

On one machine, at a fifth of the feed, [one lane was much the cheapest](how-many-lanes.md). Here it failed, on the same cores as the third run:

| | 8 lanes | 1 lane |
|---|---|---|
| A replica's cores, calm | 0.97 | 0.89 |
| The worst 5 s, calm; publishes refused in those 20 s | 0.39 s; none | **17.3 s; 80,000** |
| TCP segments sent again a second, on the worst host | 200 | 2,292 |
| 99.9% of a storm is back after | 12.3 s | 37.2 s |
| Subscriptions behind, 90 s after 13 replicas died | None | 2,038, and falling |

One lane means one column, so every replica takes the whole feed, and few pullers copy it to them. My guess is that their networks filled. It was not traced. Fewer lanes need columns of whole homes before they can serve a large region.

### What went wrong with the runs

- The newer build's first run began 18 s late, since the generators were cold. So its cut fell in the wrong phase, 3 s before the starved hosts were let go. Its figures for the cut are read from the seconds. Allow 110 s for a cluster's first run.
- In the two short runs I set the kill for the second in which the load ended. They say nothing of deaths under load.
- The generator reports a subscription that is still behind at the end as `LOST`. Three runs ended so. The counts fell steadily to the last, and the one run that was given time and good cores reached none. That suggests slow returns and no loss, but does not prove it.

### What the logs showed later

- The 7 s acknowledgements were partly the generator's. It gave requests to connections that were still shaking hands behind the storm, while warm ones stood idle. My first fix of that was not run before it was committed, and stopped every TLS run for ten minutes.
- The stragglers met full replicas. After 13 died, 15 of the 27 survivors were at their 20,000 files, and refused 25,640 connections.

### The same changes on one machine

Three runs each, in turns. Other tenants disturbed every run of the first row but the last.

| | 0.5.0 | 39c22aa9 |
|---|---|---|
| `bench/viewers/steady`, cores | 1.393, 1.395, 1.390 | 1.351, 1.379, 1.148 |
| A small storm, ms | 1062, 995, 1037 | 996, 985, 1025 |
| A quiet project's p99 beside a flood, ms | 84, 53, 72 | 123, 84, 112 |
| That flood, stored a second | 171 to 192 thousand | 329 to 344 thousand |

## The run after columns of whole homes

**The questions.** One machine cannot fill 40 replicas' networks, which is what broke one lane.

1. With columns of whole homes, should a new home have 8 lanes, 2 or 1?
2. What bounds a storm and a returning region now? Four replicas run under a profiler.

It uses the same layout, and `one-region-short.yaml` to keep the price down.

### The answers

Each count of lanes ran once, on fba52053 and the same hosts. The three runs and their set-up took 117 core-hours. None lost an event, and every subscription was level at the end. One host had over 2 cores stolen throughout. 0.5.0 was not run.

[The table](#the-table-of-fba52053) is below. The core thread took 0.21 cores with 8 lanes, and 0.13 with 2 or 1.

Fewer lanes save a fifth to a quarter of each replica, and columns of whole homes ended the earlier collapse. But Sydney's own home then refused far more. I guessed that its leaders' processors were full. Their samples said otherwise, and pointed to two limits on the size of a batch. Both have since been raised, but fewer lanes have not run on real hosts again.

The script put Lantern on the first two cores of the four hosts that I looked at, as it should.

## The table of fba52053

One region served 440,000 viewers, and took 150,000 events a second from itself and four homes of three replicas. Commit `fba52053` ran **once** with each [count of lanes](../docs/guides/lanes.md), on the same 96 hosts, with [`one-region-short.yaml`](../bench/workloads/one-region-short.yaml). No event was lost, repeated or out of order.

| What happens | 8 lanes, the default | 2 | 1 |
|---|---|---|---|
| Calm | 0.67 s | 0.32 s | 0.75 s |
| A replica's cores when calm: median; busiest | 0.98; 1.34 | 0.79; 1.11 | 0.72; 1.05 |
| An acknowledgement when calm: p50; p99 | 30; 236 ms | 29; 164 ms | 22; 578 ms |
| The first 5 s of load | 2.3 s | 3.2 s | 3.3 s |
| Half the viewers return: 99.9% are back after | 13.9 s | 11.8 s | 11.9 s |
| After a 20 s cut, all is level in | 13 s | 26 s | 20 s |
| 13 replicas are killed | 3.2 s | 6.7 s | 6.6 s |
| Publishes refused, of 23 million | 135,000 | 461,000 | 2,032,000 |

- These viewers act as pages do, with heartbeats and post-quantum TLS. So they cost more than those of 0.5.0's five-region run.
- Four fifths of the acknowledgements come from the small homes.
- Other tenants took over 2 cores from one host throughout.
