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

Then eight replicas ran side by side on a quiet machine, in four columns. Each had two cores and 8,000 TLS viewers, and the homes published 60,000 events a second. There were four runs of 70 s, each with a storm, and the places were rotated. The third row is what ships.

| Processor seconds | The compilers | All other threads | Those, in the last 20 s |
|---|---|---|---|
| As before | 16.5, 16.9, 17.1, 16.7 | 58.5, 52.1, 52.0, 51.8 | 14.5, 12.8, 12.8, 13.5 |
| The new options alone | 9.6, 9.3, 9.5, 8.9 | 59.4, 51.7, 53.8, 53.3 | 14.5, 13.0, 13.2, 13.6 |
| **With the shorter rehearsal, and [requests on the beat](requests-on-the-beat.md)** | 9.4, 9.3, 9.4, 8.7 | 56.5, 53.1, 52.7, 51.3 | 14.5, 13.3, 13.2, 13.7 |
| The same again, for the noise | 9.7, 8.7, 8.8, 9.1 | 58.9, 51.9, 51.6, 51.1 | 14.8, 13.3, 13.2, 13.5 |
| That, with the old limits on inlining | 13.1, 12.4, 12.4, 11.6 | 55.4, 51.8, 51.5, 49.9 | 14.2, 13.2, 13.0, 13.2 |
| With only the new depth | 12.4, 12.0, 11.9, 12.1 | 55.8, 50.7, 50.9, 50.5 | 14.3, 13.1, 12.9, 13.6 |
| With a depth of 5, and still fewer passes | 8.3, 7.7, 8.4, 7.9 | 60.6, 53.3, 54.7, 53.2 | 15.2, 13.5, 13.7, 14.1 |
| With trained methods optimized after 16,384 calls | 9.8, 9.9, 10.0, 9.6 | 59.3, 55.5, 55.9, 54.6 | 14.9, 13.8, 13.8, 14.0 |

**The compilers take 45% less, and warm code about 2% more.** That price lasts. But on real hosts the compilers still took 0.04 to 0.08 core after five minutes, and each fault raised it, so the saving partly lasts too.

A lone replica that took 25,000 publishes a second paid 3%: 13.5 and 11.3 s in 20 s, against 13.1 and 10.9. Its applying thread paid 11 to 13%. Forcing the index's loads and stores inline gave 3% less than the old options in one more pair, and 6% more in another, so that was not kept. The highest rates of `bench/publishing/publish-rate` and `bench/publishing/topic-churn` were not measured. For the fastest warm code, `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` in `JAVA_OPTS` gives the table's sixth row.

On 24 real hosts the compilers then took 0.51 core in the first 5 s, 0.17 in the next 25, and 0.09 in the first storm. In a run earlier that day they had taken 0.56, 0.36 and 0.17. Much else had changed between the two. The first 5 s gain little, since the compilers take whatever share the scheduler gives them until their queues are empty.

## What lost

| Option | Result |
|---|---|
| Optimize a trained method after 16,384 calls, not 2,048 | 16.3 + 40.7 against 15.4 + 39.3. A first run had shown 15% less, which did not come again |
| After 65,536 calls | 12.6 + 42.9 against 17.1 + 38.2: the code spends what the compiler saves |
| `AOTCompileEagerly` with `SkipTier2IfPossible`, all classes initialized, and 45 s of idle time first | 34 s of compiling in that time. The optimizer then took 8.1 s under load, in place of 13.2. One run, on other cores than its control |
| The same with no idle time, as after a restart | 27.7 + 44.8 against 17.1 + 38.2, and over twice the time while viewers connected |
| Both options on every other of 24 real hosts, two minutes before the load, with no classes initialized for them | The compilers took 0.48 core in the first 5 s, against 0.51, and 0.15 against 0.18 in the next 25 |
| `AOTCompileEagerly` alone, for the quick compiler | Three to six times the processor time while viewers connected, in two runs |
| Looking up a method's handle, to have it compiled at our own pace | It compiles nothing |

Eager compiling queues thousands of methods at once. A queued method stays in the interpreter, and the JVM scans the whole queue to choose each one. So it helps only a replica that will be idle for most of a minute, and the option must be given before the replica can know that.

## The rehearsal was a storm

[The rehearsal](cold-code.md#a-rehearsal-on-the-real-logs) counted viewers, 6,000 for each port thread. With six topics each, two threads made about 2,000 reads a second for the first 30 s of load. That is a storm's rate. On real hosts the replay threads alone took 0.04 to 0.06 core then, and none later. And a busy compiler drops a method that has not run for 50 ms, so some of that was in vain.

It now counts reads, which makes it a fifth as long for such viewers. It also waits until the compilers have worked for under 100 ms of the last 500.

## A training that fails

`lantern prepare` failed on one real host of 26, after 100 s, and its log was lost. We guessed that the generator had found it too slow, and excused only that. It then failed on one of 26 again, 11 s into the load, and not by the generator's verdict. So one of its servers stopped. **The cause is unknown:** twelve runs on three crowded cores all passed. The command now shows the first error, and keeps any cache that the JVM wrote.

Its generator also runs without the optimizing compiler, and its homes have four lanes. The cores were too crowded to show what that saves.

## What is left in a cold home

A home of one replica and eight lanes gave its index thread 1.1 processor seconds in the first 2 s of load, on real hosts. Every lane trains its first dictionary there, at the same moment. Eight trainings on made-up events took 0.68 s in zstd, and 0.40 to 0.49 s in `CommonText`. A radix sort in place of its streams took 0.36 to 0.47 s, and was not kept. Spreading the trainings over some seconds was not tried.
