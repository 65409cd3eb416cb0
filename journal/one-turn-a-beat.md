# One turn a beat

## The problem

On 40 real hosts the core thread took 0.23 cores, with or without [the beat](one-beat.md). The beat had paced the threads around the core, but any timer or worker still ended the core's nap. Each time, the core read its sockets and ran everything.

## The census

The simulator ran a region of 40 and four homes of three, with every lane busy. It has no naps, so its turns are the demand for turns. Figures are for each second of a replica that leads nothing.

| | Idle, before | After | Busy, before | After |
|---|---|---|---|---|
| Turns, with those of the threads for slices | 845 | 330 | 2,013 | 449 |
| The same, on a leader | 882 | 386 | 3,368 | 1,059 |
| Acknowledgements sent | 80 | 80 | 451 | 470 |
| Appends and commit notices passed on | 150 | 154 | 854 | 897 |
| Frames of other homes' entries, to keepers | 90 | 90 | 989 | 901 |
| Publishes sent to leaders | | | 402 | 387 |
| Pings and statuses | 136 | 153 | 64 | 98 |
| All 52 cores' processor time in the simulator, s | 4.6 | 2.2 | 17.1 | 7.6 |
| A request to all eight lanes: p50; p99, ms | | | 14; 22 | **32; 40** |

Each is one run on a busy machine. The last row overstates the price, since real followers already napped for up to 5 ms.

The profile was flat, and its hottest lines were plain getters, so the time goes in cache misses. `Group.refresh` had 15%, the sample of the workers 10%, and the pump of idle tunnels 5%. None had any work to find.

## Options

| Option | Verdict |
|---|---|
| Longer naps that anything ends | What there was. Workers and timers end most naps |
| Nothing runs between beats | A finished fsync would wait half a beat for its acknowledgement. Health also times the workers by the turns that they cause, to 0.4 ms |
| **Whole turns on the beat, and short ones between** | Chosen. [The design note](../design/threads.md) has the rules |
| The same in small regions | All their replicas lead, and nearly always await a commit. [A slower pace doubled their latency](the-gap-between-batches.md). They only skip lanes that are at rest |
| One phase for the whole region | Leaders would write together, and followers read just afterwards. By estimate that halves the fsyncs again, and removes most waits. But commits on loaded hosts vary by more than a beat. Not built |
| Forwarders gather acknowledgements | A follower sends as many packets, so only the eight leaders gain. A forwarder that reads once a beat would also delay each commit by another half. Not built |
| Some replicas neither sync nor acknowledge | The promise is a majority of all 40, and each that is left out makes a commit wait for a slower one. Not built |

## What failed

- **Eight replicas that stood for forty, on four cores,** saturated them, and so did four replicas. Only the shape of their profiles was of use.
- **`bench/regions/core-thread 40` on one machine of 32 cores** got about 17 from its host. The old build's acknowledgements took 2.3 s, and five runs of six timed out, so it compared nothing.
- **Those runs showed one thing.** While commits took over 200 ms, each lane sorted all its voters on every turn. That work began just when processors were short. It now runs once in 40 ms.

## On 40 real hosts

Each build ran once, at the full load, with its two cores to itself. The later hosts lost more time to other tenants, and the later build has other changes too. So these are not each change's own gains.

| Cores, as the mean of the 40 | `ca4a2ab9` | `fba52053` | The same, with 2 lanes | With 1 |
|---|---|---|---|---|
| The core thread, calm; the goal was 0.08 | 0.24 | **0.21** | 0.13 | 0.13 |
| The same, before any publish; the goal was 0.03 | | 0.12 | | |
| The write-ahead log | 0.05 | 0.03 | | 0.01 |
| An acknowledgement's p50, ms, of all five homes | 25 | 30 | 29 | 22 |

**The guess that turns were most of the price was wrong.** They were about an eighth. Profiles of four replicas say where the rest goes. Their samples follow the kernel's tick, which the beat may keep step with, so the shares are rough.

| Of the core thread, calm | |
|---|---|
| Writing to neighbours, with TLS. Two thirds of its system calls' time is for single records | 27% |
| Reading from them, with what the messages cause | 18% |
| The relay's tick | 11% |
| The rest of the relay, and its datagrams | 14% |
| Consensus, publishing and health | 10% |
| Reports for the admin port, which the run polled | 4% |

So the price is for packets, and their number follows the lanes. The next gain is fewer lanes, or fewer packets for each. A puller could send to its keepers on every second beat, and a publish could ride with the acknowledgement that goes to the same leader. Neither was built, and neither was [silence when idle](idle-lanes.md).

## A lane's capacity

With one lane, the region of 40 refused about two fifths of its own publishes while its leader's core thread took only 0.35 cores. A lane stores one batch for each commit, and two limits made that batch too small.

| Limit | Kept up with 20 MB/s while a cycle took | Now |
|---|---|---|
| 1 MiB before compression | 53 ms with one lane, and 420 with eight | What should compress to 1 MiB, up to 3.5 MiB |
| 256 KiB for a project. All requests that mix projects count as one | A quarter of that, if all requests are mixed | That much for each 10 ms of the last commit |

Growing the whole batch with the commit's time was rejected. A commit that is slow because of its bytes would grow its own batches, up to the size that causes elections. Going by compression makes entries no larger than data that does not compress already did.

`LaneCapacityTest` offers 10 MB/s to a lane whose fsync takes 200 ms. Of its 6,000 events, 2,300 were stored with neither change, 4,180 with the first, and all with both. Preparing the next batch during a commit was not built.

The loop also used to rest in the middle of a large frame, so each part of it waited for another beat. That was found by reading, and its gain has not been measured.

## Three replicas

`bench/regions/small-region` ran in turns with 0.5.0 on a quiet machine. The newer build has all the release's other changes too.

| | 6e6832d5 | c280e7bb |
|---|---|---|
| Cores of all three; the goal was 0.5 | 1.07, 1.08, 1.15 | **1.29, 1.32, 1.36** |
| Acknowledgement p50, ms | 10.4, 10.4, 10.6 | 8.1, 8.1, 8.4 |
| Acknowledgement p99, ms | 17.8, 18.0, 18.3 | 15.9, 15.6, 15.6 |

Skipping lanes at rest did not win back [what the beat had cost](one-beat.md#against-050). That trial put up to 6% down to workers that end a nap. The rest has not been traced.

## Five regions

In one run of five regions of 40, the core thread took 0.22 cores. A calm acknowledgement's p50 was 74 ms, against 47 in the run of 0.5.0. The generator spoiled that run, but the waits for beats are probably part of the rise. So whole turns have not been shown to pay for their delay. A beat of 5 ms has not been tried.
