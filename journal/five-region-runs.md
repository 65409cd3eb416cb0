# Five regions of 40, on real machines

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
