# One beat

## The problem

A replica of 40 was scheduled 8,300 times a second, and spent 0.14 core on sleeping and waking alone. Each batch of each lane woke the apply thread, then the core again, the slicer and the client port. Each publish woke the core. Six timers batched that work, and none knew of another.

**The goals were 0.3 core for a replica without its port, and 1 core for an idle dev cluster. The changes here reach neither by themselves.** [The design note](../design/threads.md) says what was built.

## Among sixteen

One replica of 16 had two cores and peer TLS. Four homes of one replica fed the region, with the load of `bench/regions/region`: 3,000 events a second. Each change was turned off by itself, in three runs of 10 s. The figures leave out the compiler. Every run passed the generator's check.

| | Cores | Wake-ups a second: core | Apply | Slicer |
|---|---|---|---|---|
| Before | 0.356, 0.355, 0.319 | 1,015, 996, 863 | 315, 328, 319 | 135, 131, 128 |
| All four changes | **0.255, 0.352, 0.258** | 479, 916, 479 | 135, 157, 134 | 136, 173, 139 |
| Without the longer nap | 0.341, 0.340, 0.347 | 925, 880, 904 | 158, 147, 157 | 170, 169, 180 |
| Without rounds of applying | 0.367, 0.250, 0.352 | 974, 643, 1,773 | 351, 282, 583 | 350, 320, 555 |
| Without gathered publishes | 0.350, 0.225, 0.319 | 903, 496, 1,355 | 151, 133, 173 | 168, 148, 200 |
| Without quiet spares | 0.356, 0.323, 0.316 | 907, 1,284, 1,289 | 157, 175, 172 | 175, 192, 194 |

- **The longer nap is the only gain that shows in cores: about 27%, in two runs of three.** The runs fall into two groups. The likely reason is that the replica led a lane in the dearer ones, and a leader keeps the short nap. The runs did not record who led.
- Rounds halve the wake-ups of the apply thread, and save it about 0.004 core.
- Gathered publishes and quiet spares save nothing that these runs can show. A spare sends 2 statuses a second in place of 20.

The trial had a fault. Three such regions shared one machine and its disk, and none kept up: acknowledgements took 70 to 250 ms at the median, and delivery's p99 was 0.6 to 1.8 s. The p99 was 0.76 to 0.84 s before, and 0.93 to 1.79 with all four changes. The sixteen replicas together took about 5 cores in every run. So this trial says nothing good of latency, and cannot show a gain for a whole region.

## Among three

Three replicas and the generator shared four cores of a busy machine, with the load of `bench/regions/small-region`. They had the quick compiler, and their folders were in memory.

| | Cores of all three | Acknowledgement p50, ms | p99 |
|---|---|---|---|
| Before | 1.78, 1.88, 1.68 | 11.7, 12.5, 11.1 | 21, 48, 19 |
| Rounds and gathered publishes | 1.81, 2.02, 1.53 | 12.1, 15.3, 15.0 | 22, 41, 34 |
| The same, on a later build | 1.84, 2.08, 2.13 | 12.5, 14.8, 13.0 | 22, 35, 23 |
| And workers end a nap | 1.95, 2.20, 2.14 | **10.0, 10.0, 9.5** | 20, 18, 19 |
| One lane, with the old nap | 0.76, 0.86, 0.91 | 10.8, 10.8, 14.3 | 18, 18, 28 |
| One lane; workers end a nap, and followers nap 2.5 ms | 0.98, 0.98, 0.97 | 12.0, 11.6, 14.8 | 21, 19, 27 |

**A small region saves no processor time.** Each of its replicas leads, so each core still runs at its limit of turns. Letting workers end a nap costs up to 6% more, and wins back more time than the beat adds. The longer nap did not pay here, so only regions with columns keep it. One lane with the short nap was not measured again.

## Against 0.5.0

`bench/regions/small-region` ran in turns with 6e6832d5 and 7cc069b6, on eight cores of a 32-core AMD EPYC machine. An idle dev cluster of the same build ran on the other cores. The newer build has all the release's other changes too.

| | 6e6832d5 | 7cc069b6 |
|---|---|---|
| Cores of all three; the goal was 0.5 | 1.12, 1.06, 1.08 | **1.30, 1.21, 1.21** |
| Over the floor in that run | 6.7, 6.3, 6.3 | 7.3, 7.5, 6.9 |
| Acknowledgement p50, ms | 10.6, 10.8, 10.4 | 8.1, 8.0, 8.1 |
| Acknowledgement p99, ms | 18.7, 18.9, 18.0 | 16.0, 15.8, 15.3 |
| Delivery p99, ms | 18.3, 18.3, 17.0 | 17.3, 16.6, 16.9 |

So a small region answers a quarter sooner, and costs an eighth more.

The dev cluster's own total was cut from the output by mistake. The whole machine used 486 to 512 processor seconds in a run, against 452 to 479. The small region explains about a third of that difference, so the idle cluster has probably become no cheaper.

## Applying on the core thread

A spike had applied and sliced on the core thread, and gained little by itself. It was not built. Applying takes the lane's lock, and so does every subscription and replay. In a storm, a thread that loses its processor while it holds that lock would stop consensus. Applying also reads the disk when an epoch changes.

## Quiet spares

| Option | Verdict |
|---|---|
| A spare speaks every 300 ms | No new field is needed. But silence counts as lag, so a stalled source would be left up to 300 ms later |
| **The consumer asks, and the spare tells its news** | Chosen. Only an unanswered question counts as silence |

The price is that a spare which freezes by itself is given up after at most 0.9 s, and not 0.4. If the source in use dies in that time, the consumer may try the frozen spare first.

The change made two scenarios fail, and each showed a weakness that was already there. A consumer that had moved waited up to 50 ms for its positions, and now gets them at once. Leaving a keeper that was still starting doubled the consumer's patience, so a real freeze soon afterwards was noticed after 0.7 s.

## Tried, or looked at, and not kept

| | Result |
|---|---|
| One zstd context for all dictionaries | With 40 dictionaries and cold caches, an event took 3.0 µs in place of 3.7, at ten events a batch. That would save about 0.015 core. But the context locks its dictionary, so closing one would have to find every thread's context. At 40 events a batch the present code takes 1.6 µs, so fewer lanes gain more |
| Fewer copies of a piece | A puller takes under 1 MB/s for each lane, so thirteen copies cost about 0.002 core, by estimate. Not built |
| A turn that skips consensus and publishing when they have no input | Together they were a fifth of the core thread's profile, most of it real work. Not built. A turn does skip applying the lanes, once the beat is spent |
| Idle ticks of consensus and publishing that follow one slow tick | Written, and held back. Four scenarios failed with it, and their causes were not found in time |

## Where an idle replica's time goes

One profile of a replica of 16, with the quick compiler, before the longer nap. It took 0.18 core.

| | Share |
|---|---|
| The core thread: ticks and turns of the relay, consensus, health and publishing | 28% |
| Its sockets, and the messages on them | 21% |
| Its other work | 12% |
| Serving and taking slices | 19% |
| The log, the segments and the rollback guard | 12% |

No step has over 7%. The next gain is in slower ticks, and in statuses of the source in use, which still go every 50 ms.
