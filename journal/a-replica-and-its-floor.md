# A replica and its floor

## The problem

At 2733247 one replica of 40 spent about half a core on the full feed before it delivered anything, and over
half of that at 5% of the feed. No stage dominated. Columns removed most of the bytes. This entry is about the
rest, which is paid for each batch, turn and wake-up.

## Method

Forty real replicas at the full feed need more cores than one machine has. So one real replica ran on two
cores behind a veth, with peer TLS, 2,000 sockets and 60,000 subscriptions. With columns it had three real
neighbours, one in each other column. The other neighbours and four homes were stand-ins: patched
builds that speak the protocol, and skip their disks. That rig is a throwaway, and is not in the repository.
Links had no delay, and the load generator checked every delivery.

`bench/floors/replica-floor.c` gives the kernel's price for the work that is needed, and `bench/regions/small-region` runs it
beside three real replicas.

## Results

**The goals for processor time and p99 were missed.** The goal for pauses was met in two runs of three.

One puller of 40, on a 32-core AMD EPYC machine. Cores leave out the client port, the compiler and the index
thread. Old is 2733247, and new is bff1c56, with columns. Each cell lists three runs.

| | Goal | Old | New, in turns with old | New, alone on the machine |
|---|---|---|---|---|
| Cores at the full feed | 0.35 | 0.80, 0.61, 0.56 | 0.60, 0.53, 0.54 | 0.56, 0.49, 0.45 |
| The kernel's floor in that run | | 0.032, 0.044, 0.043 | 0.030, 0.039, 0.025 | 0.028, 0.048, 0.048 |
| Cores over the client port's | | 3.3, 2.6, 2.6 | 2.3, 2.1, 2.1 | 2.2, 2.0, 1.9 |
| Cores with no segmentation offload | 0.5 | 1.19, 1.06, 1.01 | 0.78, 0.71, 0.70 | |
| Cores at 5% of the feed | | 0.38, 0.36, 0.35 | 0.44, 0.45, 0.40 | 0.36, 0.33, 0.31 |
| p50 at 5% of the feed, ms | | 23, 22, 22 | 15, 17, 15 | 15, 14, 14 |
| p99 there, ms | 20 | 49, 41, 40 | 72, 99, 72 | 40, 37, 37 |
| The same, in the median second | | 42, 42, 42 | 27, 31, 26 | 25, 25, 25 |
| p99 at the full feed, ms | 40 | 60, 52, 48 | 295, 303, 224 | 45, 44, 43 |
| Pauses, ms a second | 2 | 7.0, 8.7, 6.2 | 1.6, 1.6, 2.8 | 1.5, 3.2, 1.1 |
| The longest pause, ms | 15 | 16, 23, 20 | 8, 8, 12 | 9, 18, 7 |

In turns, two rigs ran at once, and each rig's neighbours and generator had ten cores. The new rig has three
more real replicas and four times the viewers, and filled them, so its p99s there are the rig's. One of its runs with
no offload fell 3.6 s behind. Alone it had 30 cores, but the old build was not run that way.

The 5% phase follows the full feed with no pause, so its first moments still have the 24 ms gap. That is the likely
reason for the distance between its p99 and the median second's. The floor is timed for a few seconds before each run, and varies
by nearly two times, so the client port is the steadier yardstick.

Three replicas at 1,500 publishes a second, by `bench/regions/small-region` on an 8-core machine, in turns. New is 78d3aa2.

| | Goal | Old | New |
|---|---|---|---|
| Cores, every thread | 0.7 | 1.56, 1.79, 1.94 | 1.29, 1.26, 1.65 |
| Over the floor in that run | | 8.7, 7.4, 7.1 | 6.9, 6.4, 5.1 |
| Acknowledgements' p99, ms | | 20, 21, 23 | 19, 20, 20 |

Beside the two rigs on the large machine, the same load showed no gain: 1.18, 1.14 and 1.07 cores for the old build,
and 1.13, 1.37 and 1.52 for the new. The host withheld far more processor time during the last two.

Starting on two cores, with no ahead-of-time cache, three runs each:

| | Ready, s: old | New | Memory, MiB: old | New |
|---|---|---|---|---|
| Alone, in 512 MiB | 1.8 to 2.0 | 1.5 to 2.0 | 101 to 105 | 108 to 112 |
| Alone, in 8 GiB | 1.6 to 1.8 | 1.4 to 1.9 | 111 to 112 | 115 to 118 |
| One of 16 in 8 GiB, with the rest down | 5.1 to 5.3 | 5.9 to 6.7 | 118 to 120 | 1,162 to 1,282 |

## What each change gained by itself

These ran on a slower 8-core machine that could carry 60,000 events a second, and whose speed drifted by a
third between runs. So the small gains are read from CPU profiles, in ms a second, one or two runs each.

| Change | Before | After |
|---|---|---|
| [A heap grown at the start, and no card refinement](jvm-settings.md) | Collector 37 | 2 to 4 |
| [The gap follows the load](the-gap-between-batches.md): three replicas, all threads | 1,580 | 1,300 to 1,390 |
| A bit for each watched topic, tested before the table (d4d539d) | 6.8 | 2.3, 3.8 |
| A group remembers its own voter (755311d) | 9.9 | 3.5, 5.2 |
| Lanes that are not kept are not applied (755311d) | 9.6 | 5.1, 7.0 |
| A lane is found in statuses by identity (78d3aa2) | 5.9 | 2.2 |
| Writes laid out in a direct buffer (b12a13e) | Allocation 40 MB/s | 40: lost in the noise |
| Frames read where they lie (d9b1456) | Allocation 40 MB/s | 23, with the client port's savings of the same hour |
| A table probe prefetches a second cache line (755311d) | Heads 7.5 | 7.8, 6.9: nothing at 750,000 topics |
| A majority is counted, and not sorted (e02664c) | 8.0, on a leader | Not measured again |

The direct buffer belongs to a thread, and the simulator runs every worker on one. So its workers overwrote
each other's writes, and seeds failed until 3c89fb1. Real replicas were not affected.

## What was tried, and not kept

| | Result |
|---|---|
| Short scheduler slices for the core, log and lane threads, by `sched_setattr` | With a busy loop on every core, the p99 of three replicas was 39 and 23 ms with them, and 29 and 25 without. The loops themselves add under 10 ms, so priorities have little to win |
| A turn every 1.5 ms, and not 0.7 | 15% less processor time, and twice the latency |
| One beat for all leaders; commit notices that ride on the next append | [Nothing](the-gap-between-batches.md) |
| Options for the compiler | [Nothing](jvm-settings.md#compiling-less) |
| Writing segments every 250 ms, and not 50 | About 8 ms a second. The free-space check and the memory budget keep time by the same round, and a crash would fetch more again |

Three more were not built:

- **Spreading at once.** A puller's round took 20 ms among 39 neighbours, which was longer than the gap. Among a
  column's nine it takes 4.5 ms, so no batch waits. The pace still shields a column from a small home's quick batches.
- **No wake-up of the core when another home's lane is applied.** By estimate it saves 13 ms a second. But health
  times the workers by that wake-up, and would take every replica for slow.
- **One dictionary for a home's lanes.** Decompressing costs about three times as much among 40 dictionaries as
  among 5, by cache misses. But a leader would have to adopt another's dictionary, which delays the
  [erasing](erasing-expired-events.md) of the scraps of events in it.

## Where the rest goes

One profile of a puller with columns, at 60,000 events a second on the slow machine, in ms a second:

| Thread | | Of which |
|---|---|---|
| core | 246 | TCP and TLS 60; sleeping and waking others 45; decoding and storing 25; datagrams 23; ticks and tending 35; the rest of 1,300 turns 35 |
| apply | 89 | Heads, keys and the replay index 26; waking 25; the rest mostly zstd |
| upstream | 82 | zstd 20; sockets 23; waking 16; unpacking 11 |
| disk-wal | 70 | 320 fsyncs, each of which sleeps three times |
| gateways | 40 | Cutting slices 14; sockets 10 |
| disk-writer | 26 | Nearly all in `pwrite` |

The core thread runs near its limit of 1,430 turns a second at any load, and no method has over 5% of it.
What is left is the number of messages and hand-offs. Only a longer gap or slower turns cut that, and both cost p99.

At the full feed on the large machine, the median run's 0.49 core was: core 0.20, upstream 0.09, apply 0.08,
disk-wal 0.06, gateways 0.04, and the writer and collector 0.03. So taking and cutting slices give back 0.13 of what columns save.
