# Five regions of 40, on real machines

[The newest run](where-the-time-goes.md#the-final-design-on-five-regions) has its own entry.

## The run of 0.5.0

These are figures of 0.5.0, from **one run**, so their spread is unknown. 200 replicas took 150,000 events a second and made 3 million deliveries a second to 2 million viewers. The load generator checked 663 million deliveries of 32.7 million acknowledged events. None was lost, repeated or out of order.

| What happens | Result |
|---|---|
| Calm | 0.47 s; 0.39 s over the whole 20 s |
| An acknowledgement, when calm | 47 ms at p50, and 111 ms at p99 |
| A replica's processor time, when calm | 1.05 cores at the median, and 1.33 on the busiest |
| The first 5 s of load | 1.9 s, and 33,000 publishes were refused |
| The longest link is cut for 3 s in every 5 | 0.92 s |
| 600,000 viewers return at once, after 20 s away | **99.9% were back after 11.9 s.** Delivery took 1.1 s meanwhile |
| One home publishes 2.5 times as much, while its longest link is capped at 50 Mbit/s | 1.5 s, and 291 publishes were refused |
| 5,000 readers stall | 0.54 s |
| A region returns from a 20 s cut | **Every region was level after 27 s** |
| Pairs of regions that were never cut, during that return | **1.9 s**, and 3.2 s into one region whose hosts were starved. 34,000 publishes were refused, and 43,000 viewers were sent to other replicas |

The aim is a second or two, even in trouble. The returning viewers and the returning region miss it.

### Its method

The [`lantern bench`](../design/load-generator.md#on-many-machines) of 0.5.0 played the load and the faults of [`five-regions.yaml`](../bench/workloads/five-regions.yaml) from 100 machines of 4 cores.

- Each replica had a shared virtual machine of 4 cores, and was pinned to 2 of them. Clients used tokens and TLS, and peers used TLS.
- Round trips were 400 ms between Lisbon and Sydney, and 80 to 300 ms between other regions. Each pair of regions had 250 Mbit/s.
- `lantern prepare` had been run, and the replicas started 90 s before the load.

Your cluster may do worse, for these reasons:

- **The network had cores of its own.** It was a tunnel that took 0.6 of a core when calm, outside Lantern's two. The MTU was 9,000.
- **The load was even, and short.** Viewers and homes were spread equally over the regions, on 750,000 topics. The run ended before any event expired.
- **Real pages cost more.** The viewers sent no heartbeat every 2 s, and there was no load balancer.

Two things counted against Lantern. Other tenants took 0.1 of a core from the median host, and up to 1.8. The load generator's threads were full in the first 2 s of the storm, so part of the storm's time is the generator's.

## The same changes on one machine

`bench/viewers/steady` ran in turns, on a host that other tenants disturbed. It shows no gain. The generator called the last run of 6b1ac160 spoiled.

| | 0.5.0 | 6b1ac160 |
|---|---|---|
| A replica's cores | 1.495, 1.536, 1.395 | 1.429, 1.560, 1.350 |
| p99, ms | 262, 160, 107 | 124, 145, 123 |
| Refused while warming up | 54,000, 7,000, 44,000 | 22,000, none, 9,000 |

## The run after turns once a beat, and larger batches

**The questions.** One region cannot answer these, since its other homes are small and its links never fail one at a time.

1. Does a returning region still slow the pairs that were never cut?
2. Did this release keep the times of 0.5.0 for a flapping link, and for a burst on a capped one?
3. Two lanes [saved a fifth of each replica](one-region-runs.md#the-run-after-columns-of-whole-homes), but refused more. With larger batches, should new homes have two?

It needs the layout `five-regions`: 300 hosts and 1,200 cores.

### The result

c280e7bb ran once, with eight lanes. No loss was found in 694 million deliveries, and all 12.3 million subscriptions were level at the end. But the generator called nine of eleven phases spoiled, so the run answers none of the questions well. The figures of 0.5.0 are from other hosts, with a lighter generator.

| | 0.5.0 | c280e7bb | The generator's own p99 |
|---|---|---|---|
| The median replica's cores | 1.05 | 0.93 | |
| Calm, the worst 5 s | 0.47 s | 0.89 s | 1.1 s |
| An acknowledgement: p50; p99 | 47; 111 ms | 74; 272 ms | |
| The first 5 s; refused | 1.9 s; 33,000 | 7.3 s; 12,000 | 8.0 s |
| The next 30 s | | 14.1 s | 10.2 s |
| A flapping link | 0.92 s | 1.6 s | 1.5 s |
| 99.9% of a storm is back; everyone meanwhile | 11.9; 1.1 s | 12.3; 4.9 s | 6.5 s |
| A burst on a capped link; refused | 1.5 s; 291 | 8.1 s; 20,000 | 2.1 s |
| Stalled readers | 0.54 s | 3.7 s | 1.2 s |
| After a cut: pairs never cut; refused; viewers dropped | 1.9 s; 34,000; 43,000 | 2.2 s; none; 30,000 | 1.5 s |
| Level after that cut | 27 s | Never, by the rule that no pair is again over 1 s | |

The generator also [lost some processes' last tallies](bugs/bench-loses-last-tallies.md). So the storm's time is from only some viewers, and a gap or repeat after the load ended could have gone unreported. [A reading of the logs](reading-the-five-region-run.md) separates the generator's share from Lantern's. It finds the burst and the acknowledgements truly slower, and the backlog of the cut gone in 10 to 12 s.

### What went wrong with the run

- The layout gives each load host of 4 cores 20,000 viewers. That suited the earlier generator. With heartbeats and round trips I had only tried 11,000, and did not check the larger count on a few hosts first.
- The viewers took 38 s longer to connect than I allowed. I then timed the link faults by hand, and they all came 5 s late.
- It took 245 core-hours, of which 110 went on starting and training the hosts. I dropped the run with two lanes, since it would have been spoiled too.
