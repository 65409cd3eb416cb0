# A benchmark of slow hosts

**Problem.** On 40 real hosts, starving ten made every viewer over 6 s late. The only way to show that on one machine was a script that patched four source files, so that eight replicas behaved as 40. It broke whenever those files changed, which the coming work will do.

| Option | Outcome |
|---|---|
| Hidden settings for the layout's thresholds | Code that only a benchmark uses, and 0.7.0 could not be the control |
| Eight unchanged replicas | No columns and no forwarders, which are on the path that slow hosts block |
| Forty replicas | They do not fit 32 cores |
| Sixteen unchanged replicas of one core | Chosen. They batch as 16 do and not as 40, and the benchmark takes a whole machine |

A victim is stopped by signals. To the process that is like time which a hypervisor steals, and unlike a rival on its core: the kernel's count of time spent waiting for a processor does not show it.

## A first load that was too light

We doubled the old script's viewers for twice the replicas, and its topics too. That halved each replica's deliveries, to 2,830 a second, and a calm replica took 0.6 to 0.75 of its core. These are three runs in turns on 32 cores, under 0.7.0's generator. The second build differs only in Netty's version and small things beside it.

| Worst 5 s p99, s | 0.7.0 | With Netty 4.2.22 |
|---|---|---|
| `half` | 5.4, 6.8, 6.0 | 2.9, 6.5, 6.3 |
| `quarter` | 3.8, 2.1, 2.7 | 1.2, 6.2, 3.2 |

One run of unchanged code was under the 2 s that a cure is to reach, so that load would have flattered any change. The topics went back to 50,000. The 6.2 s fell in a run whose machine lost a core to other tenants.
