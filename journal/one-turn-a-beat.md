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
- **`bench/core-thread 40` on one machine of 32 cores** got about 17 from its host. The old build's acknowledgements took 2.3 s, and five runs of six timed out, so it compared nothing.
- **Those runs showed one thing.** While commits took over 200 ms, each lane sorted all its voters on every turn. That work began just when processors were short. It now runs once in 40 ms.

