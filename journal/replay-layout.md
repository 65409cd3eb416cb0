# Replay from runs sorted by topic

## The problem

A lane mixes half a million topics, and the window holds 90 million events. A returning client wants a handful of them. Finding those may not take memory for each event, and 90,000 old cursors at once may not become random reads of the whole disk.

## Two layouts

**A shared scan** keeps no index. All who wait on a lane share one pass over it, from its end back to the oldest cursor. It is `SharedScan` in commit 60eeaf3.

**Sorted runs** are the design's sealed segments, except that only pointers are sorted. Every 24 MiB of a lane gets a file that gives each event's place and checksum, by topic. Moving the events themselves would have doubled the disk and its writes, and a topic has only a few events in each segment anyway.

Back-pointers were not built. They lead from the head backwards, so the first page of an old cursor costs a walk over all that follows it.

`IndexBench` ran both on one log of 90 million events (17 GB, `bench/workloads/storm.yaml`), on 2 cores of a busy machine, with no sockets and every event checked. Each client had 6 topics.

| Seconds | Shared scan | Sorted runs |
|---|---|---|
| 15,000 clients, 20 s away (360,000 events) | 4.4, 4.9, 5.4 | 1.4, 1.5, 1.7; 2.6 before the JIT |
| 100 clients, 20 s away | 1.0, 1.0, 1.3 | 0.04, 0.09, 0.27 |
| One client, 9 minutes away | 2.8, 2.8, 2.9 | 0.04, 0.10, 0.12 |
| 15,000 clients, 9 minutes away (9.7 million events), log in the page cache | not run | 42, 45 |
| The same, log dropped from the page cache | 192 | 49 |
| The same, dropped again every 5 s | not run | 82 |

The machine had more memory than the log, so the last row stands in for a small page cache, and is harsher than one. The cold run read 22 GB, which is the folder once.

The scan loses because every page after the first costs another pass, and because one client pays as much as a crowd. The runs cost 3.4 GB of disk, and 4 MiB of heap for each busy lane.

## Wrong guesses

- **That reading a whole batch for each event would do.** The first storm took 5 s, nearly all of it opening, copying and checking 6 KB to use 200 bytes. Runs then got offsets and checksums of their own, and the log a way to read part of an entry: 1.6 to 2.3 s.
- **That every decompressed event was worth caching.** The cache was an eighth of the profile, and most topics have one viewer. It now admits a topic on its second read.
- **That mapping the runs was free.** Java code that waits for a page fault cannot reach a safepoint, so one slow disk read would hold up a collection, and consensus with it. We changed to `pread` on that reasoning, without waiting to see it.
- **That a second thread for old cursors would hide the disk's waits.** On a real replica it took 86 s against 66 and 76 with one. Those runs were noisy, but nothing spoke for it, and it takes a core from live delivery. It is in commit de9266f.

## A bug that only the full size showed

On a real replica, the cold storm reset 3,750 subscriptions. Their cursors were 9 minutes old, waited a minute for their lane's turn, and were judged then. A cursor is now judged as of its arrival, and while a crowd waits the log keeps expired events for up to 3 minutes. The rerun had no reset.

## What came next

Those cold runs had more memory than log. [The entry on storms](storms.md) has what 8 GiB showed, and
why the runs are mapped after all.
