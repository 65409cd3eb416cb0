# Recent events in a ring: not kept

**Problem.** Reading the log is about a tenth of what a returning viewer costs. A ring of each lane's newest events, outside the heap, could answer on the thread that asks, with no index, file or queue. [The patch](recent-events-in-memory.patch) is that design, unfinished: it has no shared budget, and resets, expiry and failover are untested.

| | Without | With |
|---|---|---|
| 0.7.0, 5,500 return to two cores: first storm, s, three pairs | 6.4, 5.8, 7.0 | 6.0, 5.8, 7.0 |
| Its processor time for a viewer | | −12%, −3%, −6% |
| A second storm, s, one pair | 4.6 | 4.8 |
| Today, 2,000 return to one cold core, one run each: the replay threads, ms a second | 47 | 2 |
| The applying thread, for 12,000 events a second: calm; viewers away; returning | 30; 34; 32 | 50; 46; 39 |
| 99.9% are back, s | 14.9 | 9.4 |

The generator spoiled both of the last row's phases, the machine was overloaded, and the compiler took over a quarter of the core. That gain is many times what the replay threads used, so it is probably noise.

**Choice: no ring.** It removes the replay threads' work, but every event pays about 1 µs to enter it, storm or no storm. A replica of 40 applies 60,000 a second, so that is about 0.06 core for good, where the whole replica is to take 0.55. It also held 640 MiB, and did not shorten a warm storm. A viewer who only moves lacks little or nothing, and gains least.

A smaller step was not built. The runs of the last half minute could stay in memory once they are stored, within the budget that they already have. By the profile, that saves under 2% of a storm, and costs events nothing.
