# Deleting the segments of an ended hold stopped a healthy home

**Found by** a model reading the disk's threads. Release 0.5.0 has it.

**How it showed.** One region was cut off for longer than `max_hold`, while a home of three stored 10 MB a second on disks with fsyncs of 60 ms. When the hold ended, 276 segments expired at once. All three replicas said that their disks hung, and about 1,800 of 12,000 publishes failed.

**Cause.** One thread deleted every retired segment, with a sync of the folder for each, before it synced the home's segments again. The home's entries stay in memory until that sync. Once their budget was spent, the leader wrote nothing, and after 1.5 s the disk counted as hung.

**Options.**

| Option | Verdict |
|---|---|
| Bound the deletions in each round | One slow deletion still stops the home. So do other homes' syncs: 32 idle lanes each start a segment every 30 s, and each needs up to three syncs. That is 5.8 s at 60 ms, by arithmetic |
| Delete all, and sync once | A power loss may keep any of the deletions, which leaves holes in the log |
| A thread for deleting, and one for other homes' syncs | Chosen. No size of backlog and no speed of disk brings the bug back |

**Fix.** The home's segments have a `Maintainer` to themselves, and other homes' have a second. The `Eraser` deletes the oldest waiting segment of every lane with one sync. Removed regions, surplus lanes and dropped generations go through it too.

**The trap.** A sealed segment tells a restart that all older ones were synced. Deleting first had kept that true for free. Now a segment is given up only once it is sealed. A disk whose syncs fail may need the room, so it gives them up unsealed, and syncs that group of lanes again only when they are gone.

**The rest of the kind.**

| Work | Shared | Now |
|---|---|---|
| Renewing the folder's stamp: three syncs every 10 s | The checkpoint's thread | The eraser's |
| Deleting trimmed segments on opening | The start, with a sync for each | Two syncs for each lane |
| Deleting trimmed runs of the index | The thread that moves heads out of memory | Four a lane in each round |
| Merging files of heads | The same | Unchanged: it already went in steps |
| Zeroing or cutting the write-ahead log's stale end | Its own thread | Unchanged. It is one file of bounded size, and only that thread may touch it |
| Cutting the reserve | The writer's thread | Unchanged: at most 16 MiB, and no sync |

**Cost.** Two more threads, which wake three times a second between them when idle. Erasing one lane still takes a sync for each segment. At 60 ms, a lane that was held for 30 minutes at 10 MB a second takes about 135 s.

**Two tests had passed by luck.** New threads shift every simulated world's timing, and two scenarios then failed. Both also fail before this change, on other seeds.

| Scenario | Before | After |
|---|---|---|
| A home is well within 180 s of a program that filled its disks twice | 3 of 8 seeds; 155 s to over 400 | 3 of 7; 155 s to over 400 |
| A region with a small heap catches up with no second copy | 7 of 12 seeds | 3 of 8 |

In the first, the write-ahead log must rotate before it can record a trim, and the other program has taken the room for that. It is now marked `crowded-disk-frees-late`. One further seed, before and after, dropped a lane whose files were whole. [That has its own entry](late-snapshot-drops-the-lane.md). The cause of the second copies was not looked for.

**Tests.** `HousekeepingTest` in the simulator, whose disks now charge for deletions. `DiskDuties` checks on every seed that no thread does both kinds of work. `housekeeping.test.ts` hangs a real replica's deletions.
