# A cheaper compiler

## The problem

On 40 real hosts of two cores the compilers took 0.51 core in the first 5 s of load, 0.36 in the next 25, and still 0.16 in a storm 70 s in. The hosts were full, so that time came out of the client port's. Viewers timed out from the third second, and their returns added to the load.

The hosts do use the ahead-of-time cache. [Two](cold-code.md) [earlier](compiling-sooner.md) entries changed nothing, since they timed a storm or a warm replica, and not the sum over the first minute.

## Method

Four replicas of one region, in two columns, ran side by side with different options. They shared nine cores of a busy machine, with 8,000 TLS viewers and 14,000 events a second. Figures are a replica's processor seconds, as the compilers' and all other threads'. Compare only within a run. A replica's place in the region moves its figure by about 5%, so the places were swapped between runs.

## What the compilers do

| Guess | Found |
|---|---|
| Code is thrown away and compiled again | No. Of about 1,300 optimizing compilations under load, 165 ended in a trap, at scattered places |
| The training is too short | Hardly. One of 40 s with a fifth of the thresholds marked 9,160 methods as hot, in place of 3,849. Four caches then gave totals within 7% of each other |
| Call sites link at run time | No: under 0.2% of real hosts' samples |
| It is first compilations of a flat profile | Yes: 10,000 quick ones and 3,400 optimizing ones. Register allocation took 28% of the optimizer's time on real hosts, and loop passes 19% |

So each compilation must be cheaper, or happen before the load.

## Cheaper compilations

| The first 46 s of load | First run | Second |
|---|---|---|
| As before | 14.7 + 35.7 | 16.8 + 37.6 |
| Running loops are compiled later | 13.6 + 38.3 | 13.5 + 35.5 |
| And less inlining | 10.1 + 38.6 | 10.0 + 38.3 |
| And plain loops | **8.7 + 35.6** | **9.8 + 39.3** |

@BOX@

## What lost

| Option | Result |
|---|---|
| Optimize a trained method after 16,384 calls, not 2,048 | 16.3 + 40.7 against 15.4 + 39.3. A first run had shown 15% less, which did not come again |
| After 65,536 calls | 12.6 + 42.9 against 17.1 + 38.2: the code spends what the compiler saves |
| `AOTCompileEagerly` with `SkipTier2IfPossible`, all classes initialized, and 45 s of idle time first | 34 s of compiling in that time. The optimizer then took 8.1 s under load, in place of 13.2. One run, on other cores than its control |
| The same with no idle time, as after a restart | 27.7 + 44.8 against 17.1 + 38.2, and over twice the time while viewers connected |
| `AOTCompileEagerly` alone, for the quick compiler | Three to six times the processor time while viewers connected, in two runs |
| Looking up a method's handle, to have it compiled at our own pace | It compiles nothing |

Eager compiling queues thousands of methods at once. A queued method stays in the interpreter, and the JVM scans the whole queue to choose each one. So it helps only a replica that will be idle for most of a minute, and the option must be given before the replica can know that.

## The rehearsal was a storm

[The rehearsal](cold-code.md#a-rehearsal-on-the-real-logs) counted viewers, 6,000 for each port thread. With six topics each, two threads made about 2,000 reads a second for the first 30 s of load. That is a storm's rate. On real hosts the replay threads alone took 0.04 to 0.06 core then, and none later. And a busy compiler drops a method that has not run for 50 ms, so some of that was in vain.

It now counts reads, which makes it a fifth as long for such viewers. It also waits until the compilers have worked for under 100 ms of the last 500.

## A training that fails

`lantern prepare` failed on one real host of 26, after 100 s. Its log was lost. On three crowded cores its load ran 28 s late, so the generator's verdict is the likely cause. That verdict no longer costs the cache. The generator also runs without the optimizing compiler, and the homes have four lanes. A training took 61 to 177 processor seconds afterwards and 162 to 194 before, on cores too crowded to show a gain.
