# A cheaper generator

**The problem.** The generator spoiled both storms of 0.7.0 on 40 hosts, and nine phases of a five-region run. One storm's tail was probably a single load host, but the report could not say so. In another run the phases began 20 s late, so a cut fell in the storm.

**The result.** A viewer costs 2.1 to 2.2 times less, and a return 2.1 to 3.0 times less, in a process that publishes nothing. A storm of 11,000 from one process on two cores is **still called spoiled**; see the end.

## Where the time went

A profile of 0.7.0's viewers, on a machine that was very busy, gave about 39 µs for each delivery.

| Part | µs | Floor (estimate) |
|---|---|---|
| Netty's channel, pipeline and codecs | 12 | 0 |
| Sleeping and being woken | 8 | 2, with several reads for each wake-up |
| BoringSSL and its Java wrapper | 7 | 0.5 |
| Collector and compilers | 5 | 0 |
| The kernel's read | 2.5 | 2.5 |
| Parsing and checking | 3 | 0.5 |

The leaves of that profile were getters. A viewer gets an event every 0.7 s, so each of its objects has left the cache by then, and the cost is the number of objects touched. The floor is about 5 µs. For a return it is about 150 µs, nearly all the kernel's: connecting, four writes, their answers and closing. BoringSSL's handshake alone took about 400.

## What was built

- **Open TLS.** The viewer's X25519 key is 1 and its ML-KEM key is zero, so its half of the exchange is two hashes. The server's half takes constant time. `OpenTlsTest` shows that the server picks the same group and suite, and sends as many bytes and tickets, as for BoringSSL. Every record's tag is still checked.
- **Light layers** for WebSocket and event streams, on plain arrays. Netty's client codecs are gone from the viewers.
- **Bare sockets** on Netty's epoll, with no channel.
- **Paced reads.** A thread that has just read looks again 2 ms after its last look.
- **G1 with huge pages** in place of ZGC, which could use neither those nor short pointers here.
- Two threads for those who leave, in place of three. A publishers' thread with nothing to publish no longer wakes 2,000 times a second.

Open TLS keeps no secrets, and a viewer's token opens every topic.

| Option | Verdict |
|---|---|
| Always use it | No. A run against a real cluster would show its tokens to the network |
| Give viewers tokens for the run's topics only | No. The server would keep longer patterns for each connection, so its memory would not compare with earlier runs |
| Real X25519 and signatures in Java | Not built. Estimated at 250 µs a return |
| Use it on 127.x.x.x, and with `--private-network` | Built. Publishers always use BoringSSL, so a wrong certificate still fails a run |
| Rewrite the viewers in C | Not built. It might reach the floor, but the checks and three dialects would exist twice or leave Java |

## Before and after

`bench/generator/generator-cost`, with replicas of 0.7.0, on a 32-core AMD EPYC virtual machine. It counts the whole process that holds 11,000 viewers, compilers and collector included. A return is in the process's first storm, and includes leaving, 20 s of waiting and about 35 replayed events. No run had a violation.

| | | A viewer, µs a second | A delivery, µs | A return, µs | 99.9% back, s |
|---|---|---|---|---|---|
| In turns | 0.7.0 | 67.2, 42.0, 56.2 | 45.6, 28.4, 38.0 | 1,207, 1,552, 1,339 | 4.7, 7.1, 5.7 |
| | New | 20.0, 19.8, 23.9 | 13.5, 13.4, 16.1 | 461, 535, 489 | 3.4, 4.1, 3.7 |
| Side by side | 0.7.0 | 43.3, 41.7, 43.3 | 29.3, 28.2, 29.3 | 1,298, 1,208, 1,326 | 4.8, 4.9, 5.4 |
| | New | 20.3, 18.8, 19.5 | 13.7, 12.7, 13.2 | 607, 402, 456 | 3.4, 3.2, 3.6 |

Other tenants took much of the machine in the runs in turns, and more from 0.7.0's, so those flatter the gain. The runs side by side were made for that reason, on ten cores each, which rotated. The ratios above are theirs.

Side by side, the replica used 0.95, 0.91 and 0.94 core when calm under the old generator, and 0.92, 0.87 and 0.87 under the new. On one machine a server pays for waking its readers, and paced readers need less of it. So **compare builds only under the same generator.** The pace also adds about 0.9 ms to the median latency, of 9.5.

## Each change by itself

Each row takes one change out. Variants ran three times, several at once, on cores that rotated. The first group is an earlier build, with ZGC, three threads and a pace of 1 ms. It missed the goal: 0.7.0 took 43.4, 42.3 and 40.7 beside it.

| Without | A viewer, µs a second | With it | A return, µs | With it |
|---|---|---|---|---|
| Light layers: 0.7.0 against the next row. Includes the pace and the idle thread | 43.4, 42.3, 40.7 | 32.0, 34.2, 31.0 | 1,371, 1,080, 1,117 | 1,085, 1,001, 1,020 |
| Open TLS, both on channels | 32.0, 34.2, 31.0 | 28.8, 28.6, 26.8 | 1,085, 1,001, 1,020 | 509, 566, 513 |
| Bare sockets | 28.8, 28.6, 26.8 | 24.3, 24.5, 24.5 | 509, 566, 513 | 420, 430, 440 |
| The idle thread's rest | 26.6, 25.5, 28.0 | 24.0, 22.2, 24.9 | 543, 629, 567 | 481, 532, 487 |
| *The later build* | | | | |
| Any pace | 23.5, 23.2, 26.9 | 20.0, 19.8, 23.9 | 447, 554, 496 | 461, 535, 489 |
| A pace of 2 ms, in place of 1 | 21.3, 20.6, 25.2 | The same | 478, 524, 472 | The same |
| G1 with huge pages | 27.5, 21.3, 21.5 | 20.3, 18.8, 19.5 | 497, 437, 545 | 607, 402, 456 |

- The idle thread's gain exists only in a process that publishes nothing, as this one does. Without that gain a viewer is about 1.9 times cheaper, not 2.2.
- The third thread's removal, and two small savings of objects, were not measured cleanly. Three threads took 21.0 in the one quiet run.
- **A wrong guess:** that ZGC's first touches of memory mattered. Touching its heap beforehand, with compact headers, gave 24.0, 22.2, 24.9 against 24.4, 23.2, 25.7.
- Generational Shenandoah was tried once. Its control threads alone took 0.03 core.

### G1's price

The runs above touched G1's heap beforehand. In the first run side by side, the new generator stalled for 877 ms in the storm. A later log showed the probable cause: the heap grew, and touching the new part made a pause of 436 ms. These are single runs on a machine that was very busy, where 0.7.0 took 47.5 µs a second and 979 µs.

| | A viewer | A return | Pauses |
|---|---|---|---|
| As measured above | 20.8 | 395 | One of 436 ms |
| A young generation of 256 MiB, with no goal for pauses | 20.0 | 377 | Few, but 138 ms in the storm |
| **Kept:** no touching, and a heap that is slow to grow | 18.9 | 411 | 97, a third of them over 12 ms, and 66 at most |

ZGC has no such pauses. They count in the generator's own delay, so a phase that they spoil says so.

## What is left

- Against Nchan, viewers with three topics each had gaps after a return: 8 to 43 violations a run, and 27 to 50 under the old generator. The cause was not traced. `resume.yaml` gives each viewer one topic. JetStream was not run.
- With 11,000 returns on two cores, the generator still claims about 1.0 s of a storm of 3.2 to 3.6 s, where it claimed all of 4.8 to 5.4. That is over a quarter, so the phase is marked. A load host of the 40-host runs has 3,300 returns. That size was not measured, nor was any run on real machines.
- A delivery is still over twice its floor. The JDK's AES-GCM expands the key for every record, at about 2 µs, and a viewer is still a dozen objects.

## Each load host, and the start

Each process adds up its own tallies by phase, and sends them when the run ends. In a rehearsal one of three load hosts was paused for 0.9 s in each of a storm's first six seconds. The report named it, with timers late by 893 ms at p99.

Each replica's worst 5 s needs its deliveries by the second. Those histograms travel uncompressed, and stay out of the conductor's sums of whole tallies. Their cost to the conductor of 100 hosts was not measured.

A fixed start can always be missed. So the conductor now fixes the start 30 s ahead once all have connected, and `bench/machines/offsets` turns the workload's outside faults into seconds from now.
