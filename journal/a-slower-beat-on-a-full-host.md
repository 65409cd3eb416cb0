# A slower beat on a full host

## The problem

A calm replica of a large region took 1.1 to 1.2 of its two cores, and every fault then filled it. Nothing in its profile stood out. But its threads on the shared path took whatever they were given: the core thread had 0.31 core when calm, and did the same job in 0.25 during a storm. A commit starts as soon as the last has ended, and sockets were read every 2 ms, so spare time went on smaller batches.

## Method

The layout `region-of-24` has 42 real hosts. Its replicas do about what those of a region of 40 do, at half the price of a run. [A patch](a-slower-beat-on-a-full-host.patch) made four periods follow a file, and all replicas changed them together every 8 s, in the order abcde edcba adbce. The first second of each turn is left out. The small homes had the same gap as the large one. The shared path had a higher priority throughout, as in the second trial below.

The p99 is that of the median load host. One or two load hosts in fourteen had their own network stall for seconds, with up to 2.3 of six cores stolen. Their viewers then set the run's p99, and their timers showed nothing. The report now names such hosts.

## The periods

| | Reads for commits; beat; gap; publishers' beat, ms | Cores, less the compilers | The core thread | The whole host | From Lisbon: p50, ms | p99 | Acknowledgement p50 |
|---|---|---|---|---|---|---|---|
| a | 2; 10; 24; 2, as it was | 1.13, 1.07, 1.12 | 0.31, 0.31, 0.30 | 2.53, 2.41, 2.48 | 303, 289, 293 | 551, 494, 483 | 44, 38, 42 |
| b | 5; 10; 24; 5 | 1.02, 1.10, 1.15 | 0.29, 0.29, 0.28 | 2.41, 2.45, 2.51 | 303, 297, 281 | 426, 561, 444 | 56, 45, 37 |
| c | 5; 10; 50; 5 | 1.03, 1.04, 1.00 | 0.27, 0.28, 0.26 | 2.35, 2.43, 2.31 | 317, 313, 324 | 510, 453, 465 | 69, 70, 75 |
| **d** | 10; 20; 50; 10 | **0.92, 0.99, 0.92** | 0.24, 0.24, 0.23 | 2.15, 2.27, 2.17 | 348, 348, 326 | 526, 487, 420 | 81, 76, 65 |
| e | 10; 20; 80; 10 | 0.96, 0.89, 0.94 | 0.23, 0.23, 0.21 | 2.21, 2.17, 2.12 | 377, 352, 367 | 482, 443, 462 | 106, 92, 104 |

Row d saves 15% of the process and 0.3 core of its host. It costs 45 ms at the median, and nothing that shows in the p99. In four storms, in the order d, a, a, d, half of the viewers were back in 2.8, 4.0, 3.0 and 2.5 s.

On a host with time to spare the 45 ms would be a plain loss. So `Tempo` takes row d only while over 45% of the processors' time is used or withheld. It leaves the publishers' beat and the takers of slices as they were, since neither thread knows that figure. Together those two are about 0.04 core of the 0.17.

**Wrong guess:** that the core thread's cost was its wake-ups. With a fifth of the reads it still takes three quarters of the time. The rest goes with messages and bytes: 740 publishes, and up to 3,500 segments each way, in a second.

## Priority for the shared path

On a full host each busy thread gets an equal share, so the core thread waits behind shards and compilers. Ten rounds of `rounds.yaml` had the threads reniced from outside. "The rest" is the viewers' shards, replay, the index and its writer, the collector's marking and the compilers. `starve` leaves a replica 0.7 core whatever its priority, and `slow` about 0.8.

| | Fault | A quarter starved: p99, s | Viewers dropped | Acknowledgement p99, s | In the storm before it |
|---|---|---|---|---|---|
| All equal | `slow` | 2.1, 2.2 | 14,000, 15,000 | 1.8†, 0.64 | 0.56, 0.41 |
| The rest at nice 5 | `slow` | 2.7, 2.6 | 64,000, 72,000 | 0.56, 0.54 | 0.31, 0.28 |
| The shared path at nice −6 | `slow` | 1.7, 1.6 | 23,000, 13,000 | 0.45, 0.45 | 0.31, 0.34 |
| All equal | `starve` | 2.5 | 38,000 | 1.5 | 0.50 |
| The rest at nice 5 | `starve` | 2.1, 2.2 | 69,000, 77,000 | 0.51, 0.64 | 0.27, 0.24 |
| The same, but for the shards | `starve` | 2.3 | 33,000 | 0.97 | 0.38 |

† One load host stalled. I first read that figure as the gain of priority.

Priority keeps the shared path prompt, and a host's own viewers pay for it. A later pair of runs, of `noisy-24.yaml` at 4ca1f458 on the same hosts, says the same with `Tempo` in place:

| Worst 5 s, and the acknowledgements' p99, in seconds | All equal | The shared path at nice −5 |
|---|---|---|
| Cold; viewers dropped | 2.0, 1.3; none | 2.6, 1.4; 4,058 |
| Calm | 0.62, 0.37 | 0.43, 0.19 |
| A storm; 99.9% back | 1.0, 0.61; 8.1 | 1.3, 0.27; 9.4 |
| Acknowledgements during a heal; level after | 1.6; over 16‡ | 0.57; 14 |
| A quarter starved | 9.7‡, 1.0 | 3.1, 0.43 |
| 8 of 24 die | 1.9, 1.1 | 2.6, 0.88 |

‡ That run's cut came 9 s late, so two slow hosts were still catching up when the starving began.

**It is not built.** It helps in three phases and harms in three, by one run each. Raising a priority needs a right that a container lacks, and lowering the rest was worse beside other programs. The trial needs no patch: `renice` the threads named `core`, `apply`, `append`, `disk-wal`, `disk-sync`, `gateways` and `upstream`, and the last `gateway`.
