# Real storage in the simulator

## The problem

The simulator ran the protocol cores over a log in memory and a model index. It passed its
seeds while a copied folder reused numbers, one full disk ended a hold, a new epoch took no detour and
a hung disk kept its lanes. Its disks could not hang, push back or lose a file, and the seams between
log, index and repair were tried only by a script on real processes
([two kinds of damage](two-kinds-of-damage.md)).

## How a worker waits

All files now go through `Volume`, and all threads through `Workers`. The choice was how a simulated
thread waits for a slow disk. Only the last was built.

| Option | Why not |
|---|---|
| Run a whole round at once, when its fsync would end | Nothing can come between taking a change and reporting it synced, which is where the races are |
| Run the other events from inside the call | Waits must then end in the reverse order of their starts, so one hung disk stops the world |
| Real or virtual threads that hand over a baton | A contended lock is released by a thread of the JVM's, in no repeatable order |
| **A continuation for each task** | It is a JDK internal, used by tests alone, in one class |

A task stops only inside a sync. Segments are written under a lock, and a continuation that stopped
there would block the one real thread. The time of reads and writes is charged after the task.

A seed costs about 2 core-seconds, on a busy shared machine. Workers are a fifth of that, and no
method is over 5%. So 20,000 seeds should take some 20 minutes on 32 cores; that was not run.

## What it found

With only the old faults, the first 100 seeds passed. Everything below needed the new ones.

| Fault | Needs | Test |
|---|---|---|
| A disk counted as full for good: writing a segment again after a failed fsync began with a read that could never work | A bad sector and a failed fsync | `DamageTest` |
| A repair went round in circles, since a bad sector was blamed on the first entry of the read | A bad sector | `DamageTest` |
| Entries that a new epoch had kept were never repaired: each was judged by its own epoch | A restored home, then damage | `DamageTest` |
| A folder refused for good. Its identity had been read from the page cache, and never synced | A failed fsync at the first start, then a power cut | `DamageTest` |
| An index that started over showed old heads while its lane claimed to be fresh, and passed a false watermark to its neighbours | Damaged heads, in a log that was never trimmed | A mutant |
| A catch-up fell behind for good, since no-op entries filled the backlog and were written only twice a second | 8 lanes and a tiny backlog | Seeds |
| A lane was not applied for 40 s, since entries loaded for readers that had gone filled the read-ahead for a second each | Many lanes catching up | `StoreTest` |
| Other regions stayed in the lost epoch for ever. A puller refetched the shared start, then took the dead rest from its neighbours | Any restored home with other regions | `NewEpochTest` |
| A home started a new epoch every second, or never formed, while a follower was far behind or on another branch | A restored home | `RestoreTest`, `NewEpochTest` |

Healing every fault before asking for progress had hidden the hung disk and the detour. Some seeds
now keep one fault for good. With a fix taken out, these catch it:

| Fix taken out | Caught by |
|---|---|
| A copied folder is suspect | Seed 7: a committed entry replaced within an epoch |
| A hung disk gives up its lanes | Seed 33: never ready |
| One full disk does not end a hold | `RetentionTest` |
| A new epoch takes a detour | `NewEpochTest` |

The relay that had the last fault has been replaced, so its mutant lets only a home start a region
afresh. Two milder ones, which compared positions across epochs when choosing a parent, broke nothing
in that scenario. The first 130 s of random seeds did not catch the full disk.

Seed numbers hold only for their commit (585e2b6), since any change shifts the random draws.

## Repair

Reading back 135 MB that was deleted under a running replica, through `/v1/history`, one run each on
a shared machine. The same read of a whole replica took 2.2 to 3.1 s.

| | Seconds |
|---|---|
| 0.1.1: a donor said nothing until asked again, 100 ms later, for each half megabyte | 56 |
| It answers once it has loaded a megabyte, on its next 50 ms round | 8.9 |
| Both ends act on every turn | 3.6 |

The disk was never the limit, so requests are still not pipelined.

## A wrong guess

That the storage code was the weak part. Most failing seeds were in what the relay and consensus do
after a home has gone back to a backup, which no seed had drawn before.
