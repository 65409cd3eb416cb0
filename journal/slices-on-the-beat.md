# Slices on the beat

## The problem

A calm replica of 40 took 1.07 cores, and should take 0.55. In ms a second, taking slices had 83, cutting them 33, applying 78, the disk's threads 100 and the compilers 109. Sleeping and waking had 103, over all threads.

**The aim was to halve each. None of the changes here does that.** Together they save about 30 ms a second that was measured, and perhaps 20 more that was not. [What is left](#the-limit-and-what-is-in-the-way) is mostly paid for each event.

## Method

Eight replicas of two cores stood in four columns, on a quiet machine of 32 cores. Five homes of two lanes published 150,000 events a second, and batched as homes of 40 do. Four replicas each had 4,000 TLS viewers of 16 topics, and each ran another variant. The variants moved on by one replica in each of three runs. The figures are for 12 s, from 42 s after the load began. Then 70% of the viewers left for 5 s. Every run passed the generator's check.

Processes on one machine share a monotonic clock, and so their beats. That hides the wake-ups that this entry is about, so each replica's beat was shifted by hand. `bench/regions/columns` does not do that.

The machine grew faster from run to run, so compare within a run. A replica's cost of cutting slices also depends on how many takers chose it.

## Reading once a beat, and fewer threads

Each source sends slices on its own beat. So three sources woke the taker's thread, and then its client port, some 370 times a second.

| ms a second; three runs | As it was | **Read once a beat** | And cut slices on the apply thread | And take them there too |
|---|---|---|---|---|
| Taking slices | 83, 83, 65 | **66, 66, 55** | 67, 66, 55 | |
| Its wake-ups a second | 357, 370, 388 | **163, 170, 165** | 167, 168, 163 | |
| Applying, cutting and taking | 177, 158, 133 | 165, 166, 106 | 160, 161, 122 | 156, 145, 123 |
| Their wake-ups | 586, 593, 628 | 441, 449, 302 | 303, 343, 310 | 181, 189, 191 |
| The client port | 397, 389, 320 | **380, 372, 306** | 381, 369, 317 | 379, 376, 312 |
| Its wake-ups | 693, 707, 795 | **510, 477, 508** | 477, 477, 512 | 450, 484, 507 |
| Calm p50, ms | 39, 37, 34 | 44, 40, 37 | 43, 40, 37 | 44, 39, 38 |
| Calm p99, ms | 122, 67, 60 | 139, 72, 65 | 130, 74, 63 | 130, 71, 66 |
| p99 in the storm, ms | 291, 204, 108 | 313, 227, 98 | 262, 194, 121 | 459, 214, 98 |

**Reading once a beat was chosen.** It saves 24 to 34 ms a second. It costs about 3 ms at the median, and 5 at p99 in the two quieter runs. In the first run that replica also led a lane. A gateway still reads at once, since its publishes are answered on those links. So does a replica that awaits a page.

**One thread for all three lost.** It removes a hand-off and two thirds of the wake-ups, but saves about 10 ms a second more, which is within the noise. A storm's pages would also queue in front of a leader's acknowledgements, and a read of the disk could stop the other columns' events. [The patch](slices-on-the-beat.patch) has both merges, as they ran. The guess had been that each thread's cold caches cost far more.

## Smaller changes

| Change | Its own gain |
|---|---|
| The log's thread writes the rollback guard itself, where that is on the data volume or in memory | The guard's thread had 15 ms a second among 40, and two wake-ups for each fsync. The log's thread had another. All three are gone, and the write remains. A guard on a disk of its own keeps its thread, since only that protects a replica from a system disk that hangs |
| A replica that leads nothing is not woken when a round has been applied | One turn of the core for each round, so about 90 a second. Not timed by itself |
| A source's status waits up to half a beat for that beat's slices | Up to 20 wake-ups a second, and as many writes for each taker. Not timed by itself |
| `DigestTable` is rebuilt with a bitmap, fetches four cache lines, and takes one lock for a batch's keys | A table of 4.5 million keys, in ns a key, beside the old code on a busy machine: 309 to 271 in its first minute, and 502 to 436 once keys expire. The bitmap alone took the latter from 480 to 375 in another pair |
| Tables are zeroed by writing | A page that was first read had faulted twice, and flushed every core's TLB. That was 2.5 of the apply thread's 54 ms in one profile. It shows nothing in a process with one thread |
| Runs are sorted by radix | Not timed |
| Data of under 10 bytes is not offered to zstd | 45 of the append thread's 237 ms in `bench/publishing/topic-churn` |

Copies of other homes' lanes needed no change. They are synced only as a segment of 8 MiB is sealed. The 200 fsyncs a second were all the write-ahead log's, at most one for each batch of the replica's own home, so they fall with its lanes.

## Under faults

Four real replicas stood in two columns, at 1,500 events a second. In four runs a keeper was frozen for 4 s ten times, and killed once. Nothing was lost or out of order, and a taker left a frozen source after about 0.5 s, or 1 s if it had lately moved.

Those runs showed another fault. After four of the ten pauses, the thawed keeper's lane had no puller for 3 s. 81d68029 had that after none of six pauses, and the new build after none of eight, with the change of c00be790 to `WanLink` taken out. The cause was not traced.

## New topics

`bench/publishing/topic-churn` had 0.73 to 0.95 of 0.5.0's rate. **It has not won that back.** The builds made 3 million topics in turns, on two cores of a busy machine, with eight lanes and no ahead-of-time cache. The last build has the release's other changes too.

| | 6e6832d5 (0.5.0) | 81d68029 | d30b910f |
|---|---|---|---|
| Thousands of new topics a second | 161, 162, 147 | 150, 138, 149 | 147, 130, 144 |
| Processor seconds | 31, 33, 37 | 37, 40, 38 | 39, 42, 39 |

The guess was that applying had grown most, since `DigestTable` is most of it. But it went from 87 ms a second to 91, while the append thread went from 169 to 237, at a rate that was a fifth lower. So the largest loss is in numbering, which now also looks up each topic's owner, and that is a second miss to memory. The rest is spread over splitting requests and writing replies.

These changes took applying from 91 to 73, and packing from 57 to 14, in one profile each. Numbering grew by as much meanwhile, with feeds and with batches that overlap. Fetching four cache lines also costs it 9 more. An owner's record could lie beside its topic's head, but its digest is stored, and that chooses its shard.

## What failed

| Idea | Result |
|---|---|
| Run upgrades, roll calls, witnesses and notes on a 100 ms tick | Not built. Each already returns at once unless its own timer is due, and none had 0.25 ms a second in a profile. The core's timed work is in the ticks of the relay (11), publishing (8), health (8) and consensus (6), and has no hot line |
| Write the guard through a mapping, or lazily | Not built. A store to a mapped file can hang on the system disk, and a lazy write lets a kill lose a reading |
| Huge pages for the tables, by glibc's tunables | No gain: 272 and 392 ns a key without, and 323 and 353 with. They also took effect only with a single arena |
| Have zstd prefetch a cold dictionary, by sharing one context | No gain: 2.2 to 3.0 µs an event without, and 2.4 to 3.0 with |
| Fewer clocks | The taker now follows the process's beat, and no clock was removed. Publishes still need their 2 ms, for the reason in [commits off the beat](commits-off-the-beat.md) |
| Options for the compilers | [Nothing](compiling-sooner.md) |

## The limit, and what is in the way

For the third run's replica, in ms a second. It applies 60,000 events a second, and unpacks about 13,000. The limits are estimates.

| | Now | Limit | What is in the way |
|---|---|---|---|
| Taking slices | 55 | 25 | zstd takes 1.4 to 2.1 µs for an event of 360 bytes even when warm, which is 17. A source with nothing to send still costs its statuses and their reviews |
| Cutting them | 23 | 8 | A TLS record and a system call for each taker in each beat, and a second parse of each batch |
| Applying | 45 | 20 | A miss to memory for each head and each key, and zstd |
| The disk's threads | 35 | 15 | Three sleeps in each fsync, and a home's events are written twice |

The next step would be to keep keys out of a follower's table until it leads, or until that shard is rebuilt anyway. By estimate that saves 7 ms a second, and adds 0.1 s to a new leader's first batch.
