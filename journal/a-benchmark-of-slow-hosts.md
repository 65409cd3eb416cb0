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

## The collapse, at the right load

Three runs in turns on 32 cores of an AMD EPYC, under the cheaper generator. The second build is 5d74494e, which has no change for speed. The generator spoiled no noisy phase, and no run had a violation.

| Scene | Build | Worst 5 s p99, s | On a well host, s | Refused | Viewers dropped, of 32,000 |
|---|---|---|---|---|---|
| `half` | 0.7.0 | 9.1, 4.4, 17.2 | 6.2, 2.7, 6.3 | 51,983; 11,957; 25,071 | 7,118; 0; 5,873 |
| | 5d74494e | 6.7, 21.2, 10.4 | 2.2, 6.4, 6.6 | 18,623; 24,794; 44,002 | 2,004; 6,483; 4,765 |
| `quarter` | 0.7.0 | 3.9, 2.8, 6.2 | 2.5, 1.7, 2.3 | 0; 0; 0 | 8,119; 7,980; 7,968 |
| | 5d74494e | 3.3, none, 6.2 | 2.2, none, 2.5 | 2,343; none; 6,217 | 8,006; none; 7,970 |
| `wander` | 0.7.0 | 1.6, 9.8, 8.1 | | 0; 57,407; 52,659 | 2,004; 40,953; 45,509 |
| | 5d74494e | 0.8, 8.9, 8.7 | | 0; 32,091; 14,228 | 0; 40,685; 37,029 |
| `all`, once | 0.7.0 | 0.7 | | 0 | 0 |

- **It fails as 40 real hosts did.** Viewers of well hosts are seconds late too, and in `half` at most two of the eight slow hosts are called sick.
- **`wander` has two outcomes,** about 1 s or about 9, on either build. So one good run proves nothing. A calm replica took 0.67 to 1.0 of its core from run to run, and the good runs were among the cheap ones.
- **`quarter` refused publishes on the later build only,** in two runs of two against none of three. That may be chance, and has not been followed up.
- **One run gave no figures.** The program that stops the victims had failed, and its message was not kept. We guess at a reused connection to an admin port, so it now closes each. That change has had no full run.
