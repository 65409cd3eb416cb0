# The client port and its floor

## The problem

On 40 real replicas the port took 0.37 core of a calm replica's 1.07, and the whole replica was to take 0.55. Beside NATS and Nchan a delivery cost 1.15 to 1.3 times the cheaper one's, and the worst round's ceilings were 0.8 to 1.0 of NATS's.

**The calm port is not near its floor, and these changes hardly move it.** What they mend is its order of work, and the tail that set the ceilings.

Unless a table says otherwise, figures are from two cores of a virtual machine that was very busy. A `send` took 14 to 22 µs there, against 5.5 on the real hosts. So only shares, counts and figures taken in turns mean anything.

## Where the time goes

A calm replica has 11,000 TLS viewers and 15,800 deliveries a second. It makes 17,700 writes to them. Round trips are 320 of those, and changes of topic 55. By subtraction, at least 1,500 are a ping alone. A viewer gets an event every 0.7 s, so events cannot share writes without waiting far longer than the 70 ms that the goal for p99 leaves.

| Of the real port, ms a second | Measured | Floor | How the floor was counted | What stands in the way |
|---|---|---|---|---|
| `send` | 104 | 93 | One for each delivery, at the same price | Pings that clients ask for |
| TLS records | 64 | About 15 | The cipher was a tenth of sealing, plus one miss for its key | The library's state, below |
| Sleeping and waking | 24 | About 10 | Estimate: one wake a batch and one a publish | Each batch wakes both threads |
| Handshakes | 8 | 8 | | |
| Lantern's own code and Netty's | 173 | About 30 | Estimate: 2 µs a delivery, which is five misses | A flat profile of cold objects and cold code |

So the port is at about 2.4 times its floor.

## Sealing

A profile with native frames, in ms a second, where sealing took 68 in all:

| `BIO_get_data` | `SSL_write` | `ExplicitNonceLen` | `tls_write_app_data` | Netty's `wrap` | AES and GHASH | `malloc` |
|---|---|---|---|---|---|---|
| 10.3 | 9.0 | 8.2 | 3.7 | 3.6 | 6.5 | 3.0 |

The first and third do one load each. So the cost is a chain of misses, from the connection to its buffer, its record state and its key, and each waits for the last. The calls through JNI are not the cost.

| Option | Result | Kept |
|---|---|---|
| Seal a burst, and then send it | The port: −1.5% in the median of ten pairs, from −6.6 to +1.5 | Yes, for what it does near the ceiling |
| And first touch the library's state for the whole burst, so that the misses overlap ([patch](the-port-and-its-floor-warming.patch)) | A further −2.7% | No. It reads a private field of Netty's, and needs a JVM option for the whole process |
| Huge pages for `malloc`, with a `top_pad` of 4 MiB | Sealing over `send`: 0.25 to 0.26, against 0.24 to 0.26, and 77 MiB more. One more run was disturbed | No |
| The kernel's TLS | This kernel lacks it | Not tried |
| Take the keys from BoringSSL, and make the records here from a table of keys | It would save about 45 ms a second, and 30 on peer links (estimates) | Not built. It is a record layer of our own, with its nonces, key updates and alerts. We found no kept library that offers one |

The first two rows ran in one process, which changed its way every 100 ms and counted its threads' time for each write. That gave steady figures on a machine where two runs differ by a third.

**Wrong guess:** a model in C had gained a fifth from bursts, so we put the cost down to cold code. It is cold data.

## Publishers were on the viewers' threads

In the first profile, the publishers' thread was idle. A connection moved there only if its first request was a `POST`, and the generator keeps its connections open with a `GET` until the run begins. A proxy's pooled connections do the same to real publishers. Each publish then waited behind every delivery, and shared a thread with storms. That held for every benchmark whose viewers took over 2 s to connect, since 7b02bf7a.

A connection now moves at any `POST` that finds it idle. That costs a calm replica a third thread's wake-ups. With 1,500 publishes a second, in turns, and with all else that had changed by then:

| | The viewers' threads, ms a second | The publishers' | All | Wake-ups |
|---|---|---|---|---|
| Before | 567, 670 | 2, 2 | 569, 672 | 1,270, 1,160 |
| After | 524, 522 | 108, 110 | 632, 632 | 1,560, 1,550 |

So no saving shows in the calm port as a whole.

## A thread that never looked up

News from another thread queued the next pass as a plain task, which Netty runs before it polls. A starved thread always has news, so it read no socket and ran no timer for a second or more. Polling after every pass had been tried, and made a starved region worse. Now it polls once passes have followed each other for 10 ms. `ShardTest` counts the passes before a timer runs. Its effect on a starved region was not measured apart.

## What sets the ceilings

One process on two cores of a quiet machine changed its policy every 3 s, in a random order, under a fixed load near its ceiling: 120,000 to 220,000 deliveries a second on `mixed`, and 70,000 or 100,000 on `wide`. It had no ahead-of-time cache. Each cell is the geometric mean of the p99 in ms, over 24 turns for `mixed` and 12 for the others.

| Longest linger, ms | Short slices | Shards' nice | Bursts | `mixed` | `wide` | `hot` |
|---|---|---|---|---|---|---|
| 65 | | | | 106 | 143 | 94 |
| 35 | | | | 119 | 129 | 87 |
| 65 | Yes | | | 125 | 124 | 96 |
| 35 | Yes | | | 122 | 133 | 86 |
| 35 | Yes | | Yes | 113 | 98 | 84 |
| 35 | Yes | 5 | | 155 | 161 | 94 |
| 0 | Yes | | | 133 | 123 | 111 |
| 0 | Yes | 5 | | 156 | 151 | 95 |

"Short slices" gave a publish's threads a slice of 0.3 ms with `sched_setattr`, so that they take a core from a shard as they wake. We expected that to make lingering needless. It lowered the acknowledgements' p99 on `wide` from 79 ms to 47, and did not clearly lower the deliveries'. Only bursts were better in all three workloads, and single turns ranged from a third to four times these means. The linger stays as it was.

The p99 hardly rose with the load, and was three times the median. So episodes set it, and a trace of the scheduler showed three kinds, each of 100 to 400 ms:

1. **Both shards share one core,** while the other has the publish's threads and is a third idle. Not mended. Pinning [gained nothing before](sharing-writes.md), and one shard cannot take another's sends.
2. **The compiler** takes up to half a core, 50 s after the start. Not mended: see [cold code](cold-code.md).
3. **G1 marks the heap every 4 s,** for 0.2 to 0.5 s, and then pauses for 12 to 16 ms. A lone replica's heap stayed at 200 MB, of which 80 were live.

| `mixed` at 63,000 to 83,000 a second, one run each | Markings in a minute | p99 of six steps, ms | Cores | Memory, MiB |
|---|---|---|---|---|
| As it was | 11 | 90, 145, 120, 105, 115, 100 | 1.71 to 1.84 | 372 |
| `MinHeapFreeRatio=65` | 2 | 164, 69, 57, 80, 103, 97 | 1.51 to 1.75 | 475 |
| The same, set by `Heap`, in a later build | 2 | 50, 135, 65, 100, 122, 82 | 1.52 to 1.82 | 495 |

The markings are a count, and the times are within that machine's noise. An idle viewer took 6.2, 6.3 and 9.4 KiB. `Heap` sets that ratio only in a small cluster with a large limit on its heap. A large cluster's heap starts at a gibibyte already.

## Beside NATS and Nchan

**Lantern's half of the three rounds is missing, so no goal against the peers is shown.** Two changes had each added `lanes` to the benchmark's config file, and Lantern did not start with it. We had not tried `bench/peers/compare` after changing that file, and no time was left for another run. The file is mended.

The peers' half ran on a quiet machine of 32 cores, four comparisons at a time, with NATS 2.9.10. Cells list the rounds. Other tenants took much of the machine in the first round of NATS on `wide` and `mixed`.

| | Ceiling, thousands a second: NATS | Nchan | µs a delivery: NATS | Nchan |
|---|---|---|---|---|
| `wide` | 20, 69, 70 | 48, 57, 47 | 49, 45, 43 | 62, 57, 64 |
| `mixed` | 17, 59, 78 | 34, 48, 48, with gaps | 46, 38, 37 | 47, 45, 47 |
| `hot` | Not searched: its p99 was over 180 ms at the lowest rate | 163, 164, 117 | 21, 21, 22 | 13, 13, 14 |

So the goals ask for about 87,000 on `wide`, 120,000 to 160,000 on `mixed` and 330,000 on `hot`. The turns above are no ramp, and ran at another time. With the shipped linger and no bursts, their p99 was under 100 ms in 10 of 24 on `mixed`, in 9 of 12 on `hot` at 160,000 or 800,000, and in 1 of 12 on `wide`. With bursts, short slices and a linger of 35 ms, `wide` passed 5 of 12.

### A whole comparison

`bench/peers/compare mixed wide` ran three times at 5123713f, on a quiet AMD EPYC machine of 32 cores, with NATS 2.9.10. The three servers ran at the same time, on two cores each, and changed cores in each round. Each had 10,000 viewers with no TLS. Only Lantern writes to disk. `hot` and `resume` were not run.

| | Lantern | NATS | Nchan |
|---|---|---|---|
| `mixed`: thousands of deliveries a second at a p99 under 100 ms | 205, 163, 163 | 95, 114, 59 | 47, 58, 59, with gaps |
| `wide`: the same | 83, 119, 98 | 82, 83, 84 | 48, 48, 40 |
| `mixed`: µs a delivery, at 20,000 a second | 37, 32, 35 | 38, 37, 35 | 45, 46, 42 |
| `wide`: the same | 37, 38, 38 | 42, 44, 44 | 57, 61, 62 |
| `mixed`: p99 at that rate, ms | 23, 24, 24 | 30, 72, 26 | 28, 33, 38 |
| `wide`: the same | 11, 12, 12 | 22, 5, 27 | 1, 2, 1 |
| KiB for an idle viewer, over both | 5.6 to 7.8 | 25 to 28 | 11 to 13 |

By medians, Lantern has 1.7 times NATS's ceiling on `mixed` and 1.2 times on `wide`, where the goals are 2 and 1.5. The ramp's steps are 20% apart. The generator called five of Nchan's six warm-ups spoiled.

## Readiness checks

Each check woke the JDK's dispatcher twice, a virtual thread twice, and the core thread for a whole report. Three idle replicas took 44 checks a second, side by side.

| | The admin port's threads, ms a second | Their wake-ups | The core's wake-ups |
|---|---|---|---|
| Before | 42, 46, 42 | 268 to 278 | 150 to 168 |
| A "ready" from the core holds for 250 ms, while the client port agrees | 35, 37, 36 | 153 to 159 | 112 to 131 |
| And Netty answers it on its own thread | 30, 28, 23 | 64 to 68 | 116 to 128 |
| Before, in a second run with a longer warm-up | 40, 41, 45 | 280 to 289 | 148 to 150 |
| As in the third row | 22, 21, 24 | 63 to 65 | 110 to 125 |
| And the answer is encoded once | 20, 19, 22 | 64 to 66 | 110 to 119 |

The floor is one wake-up for each check, or 44. On that machine any wake of a cold thread took 300 to 500 µs. The cost: a core thread that has stuck is noticed up to 250 ms later.
