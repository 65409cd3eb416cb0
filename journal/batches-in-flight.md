# Batches in flight

## The problem

On 40 real hosts, two lanes [refused 461,000 publishes where eight refused 135,000](columns-of-whole-homes.md#on-real-machines), healed in 26 s against 13, and took twice as long when 13 replicas died. Two limits on a batch [were raised](one-turn-a-beat.md#a-lanes-capacity) afterwards. Reading every limit showed three more that were for each lane, and so four times tighter with two lanes than with eight.

| Limit | With two lanes | Now |
|---|---|---|
| [One entry in flight](one-entry-in-flight.md), and none numbered until the last was applied | A lane stored 5,600 events for each cycle of nine hand-offs. So it fell behind once a cycle took 370 ms, as in a storm. Eight lanes had 1.5 s | Four batches, and none waits to be applied |
| A project's part of a batch was 256 KiB for each 10 ms of a commit. Requests that mix projects count as one | At most 26 MB/s a lane at any speed, and about half of that if commits were quick. One lane needs 20 | That much for each eighth of the home |
| A lane applied 256 KiB in each round | A keeper of two lanes took a backlog at 512 KiB a round, and one of eight at 2 MiB. Rounds are 10 ms apart at best | 1 MiB |

These were found by reading, and fit the symptoms. That run has no profile that proves them.

## Options

| Option | Verdict |
|---|---|
| Apply the last entry and number the next in one job | It saves two of nine hand-offs, and leaves the capacity tied to a commit's time. The next row does as much, with no job that belongs to two threads |
| **Number a batch against the entries that are not yet applied** | Chosen. The worker reads their heads and keys from the log's own bytes, with the parser that applying uses. Nothing is rolled back, and no new leader rebuilds anything, which were the fears that had kept one entry in flight |
| Overlap every batch | A starved region would no longer make fewer, larger entries by itself. A leader that has lost its majority would also leave more publishes in doubt. Only the simulator's tiny worlds do this, to meet the code often |
| **Overlap a batch of 256 KiB** | Chosen. At a home's share and two lanes, that is one gap's worth |
| Larger batches | An entry holds up all that follows it on its link. Rejected again |

## What it gains by itself

A simulated home of 16, in which every thread waits up to so long for a processor. Each row is one seed. Times are an acknowledgement's p50 and p99, in ms.

| Load | Lanes | Wait | Before | After |
|---|---|---|---|---|
| 200 small publishes a second, which never overlap | 2 | 25 | 131; 204 | 122; 190 |
| | 2 | 50 | 263; 393 | 243; 371 |
| 20 MB/s, a home's share | 2 | 25 | 146; 211 | 130; 192 |
| | 2 | 50 | 287; 402 | **268; 421** |
| | 1 | 25 | 159; 277 | 106; 153 |
| | 1 | 50 | 409; 587 | 213; 314 |
| | 8 | 50 | 519; 916 | **636**; 897 |

So the gain is capacity. The wait falls by only 7% where capacity was not short, since a publish still crosses eleven hand-offs of its own. The price on such hosts is two to four times as many entries, though never more than when calm.

`LaneCapacityTest` offers one lane three times a home's share in bytes, on a disk whose fsync takes 100 ms.

## One leader, on real processes

`bench/publishing/one-leader 90000` gives one lane three times a home's share. Its leader has two cores and sends to six followers, as among 40. Then it is killed, and an heir that has never led takes the load. The two builds ran in turns on a quiet machine of 32 cores, with shorter phases, and differ only by this entry's changes and by [teams](lanes-in-teams.md).

| | Before | After |
|---|---|---|
| The leader's cores, calm | 1.14, 1.09, 1.08 | 0.97, 1.05, 1.01 |
| An acknowledgement when calm: p50, ms | 24, 16, 16 | **24, 26, 24** |
| p99 | 170, 61, 47 | 71, 96, 79 |
| Refused while warming up | 39,848, 0, 0 | 0, 0, 0 |
| Refused in the 4 s after the leader's death | **95,954, 86,207, 79,421** | 0, 0, 0 |
| An acknowledgement then: p50, ms | 354, 385, 128 | 29, 27, 29 |
| p99 | 1,098, 885, 836 | 356, 449, 451 |

So a cold heir could not keep up with one entry in flight, which is probably why two lanes did badly when 13 replicas died. Calm answers come 8 ms later in two runs of three. The likely cause is that a project's part is larger, so fewer batches count as full and skip the gap.

**The limit.** In a profile at 80,000 events a second, the thread that numbers took about half of the leader's time, the core a fifth, and applying a twelfth. Half of numbering is zstd, which cannot be saved, but could move to the doors. That one thread would fill at about 160,000 events a second for each replica of two cores. That is an extrapolation.

## What went wrong

- **The first version answered 504 for batches that had committed.** It looked for each batch in the log's memory once it was applied, and only the newest committed entry is sure to be there. `HiccupTest` caught that. A batch now counts as stored if a stored one follows it.
- **It stopped a real leader within half a minute.** The core listed the unapplied entries, and then checked them against how far the index had come. The apply thread can finish between the two, which the simulator never does. [The bug's file](bugs/applied-while-a-batch-was-begun.md) has the rest.
- **A configuration could have waited for ever** behind batches that always overlap. So no batch overlaps while one is due.

One timer went: the wait for a batch that grew from 300 to 900 ms, so that no-op entries could not keep a slow leader from numbering.

## Handovers, deaths and slow forwarders

These were feared to be worse with few lanes. They are not while networks have room, as below. [On real hosts they had none](copies-that-feed-themselves.md). Simulated with two lanes, and 2 MB/s:

| | |
|---|---|
| A leader that runs a quarter of the time, in slices of up to 100 ms, becomes unwilling | Another led after 60 and 100 ms, in two seeds. The slowest answer took 107 ms, and none failed |
| A leader is killed | Another led after 10 ms. Only the one request that it held got a 504 |
| A quarter of 40 followers run like that | The others' lag had a p99 of 20 and 25 ms, and was at most 62 |

**Racing two forwarders to each follower,** with no judging of which holds its share up, [was tried](racing-forwarders.patch) in that last scene, on two seeds. It doubled the copies that are passed on, and the others' lag had a p99 of 25 and 25 ms, against 23 and 25. The worst was 81 and 91 ms, against 57 and 61. A slow forwarder is replaced within about 50 ms as it is, so there was nothing to win.

## Not built

**Forwarders that gather acknowledgements.** With two lanes, only two replicas of 40 take acknowledgements, 1,600 a second each. By estimate that is 0.02 core on each. Gathering would add a hand-off to every commit, and nothing to the median replica's savings.
