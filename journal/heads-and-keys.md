# Heads and keys: tables outside the heap, with idle heads in sorted files

## The problem

A replica needs the last number of every topic ever used and, in the home, 15 million keys. The numbers must outlive the log that they came from. At first all stayed in memory, and 25 million short-lived topics blocked every new one, for ever. The tables also ignored the memory limit: told that it had 512 MiB, a replica grew past it with no refusal.

## The table

One class serves both: 256 small open-addressed tables for each lane, in memory from `calloc`, growing one at a time so that no step is long. A slot is 24 bytes. A key's slot also holds the second it was stored in, and lapsed keys drop out when their table is rebuilt.

They first ran 72 to 88% full. Every new key is a miss, and a miss at 88% walks 35 slots; `slotOf` was the top frame of a profile, at a sixth of the core thread. They now run 55 to 78% full, which costs 31 to 44 bytes an entry in place of 27 to 34. Huge pages for them (`glibc.malloc.hugetlb`) changed nothing.

Rejected on paper: arrays on the heap, which the collector would copy; and Java's arenas, since closing a shared one stops every thread and an automatic one frees only after a collection.

## Idle heads

Numbers only rise, and a batch carries its own. So applying needs no read, and the newest place that has a topic has its number: a log-structured merge tree with no deletes. When the tables reach two thirds of their budget, the largest is written to a sorted file and emptied of all that did not change meanwhile. Files merge when the older is under twice the newer, which leaves a lane about three.

| Option | Why not |
|---|---|
| RocksDB or LMDB (not built) | They bring their own files and threads, so the simulator could not fail their disk, and their memory would need a second budget |
| A hash table on disk (not built) | Every new topic is a random read and a random write |
| Filters in mapped files (not built) | A thread that waits for a page fault holds up the collector, and so the core |
| Filters on the heap (chosen) | 1.5 bytes a topic, so 300 MB for 200 million. A file for which there is no room does without, and costs a read for each lookup |

Each 4 KiB block has its own filter, where one for the whole file is usual. That needs no count beforehand, and it suits a copy from another replica, which arrives in digest order and would fill one end of a shared filter.

A file has no header. The checkpoint names it with the checksum of its summaries, which hold the checksums of its blocks, so a stale or foreign file cannot pass, and one that no checkpoint names is simply deleted.

## Resets

A reset's number is kept as one more head, under the topic's digest with its low word inverted. Runs, checkpoints, files and copies therefore carry it with no code of their own. Finding it by scanning the runs would have lost it on expiry.

## Checkpoints

The background thread copies the tables one by one while they change, so a copy is exact at no position. That is harmless, because numbers only rise: a copy has everything through the position where it began, and nothing after the one where it ended. Applying entries again takes the maximum, and the lane is whole once it passes the end. The same pieces, with the files' heads added, seed a replaced machine.

The copy records the lane's chain hash at its end. A log that comes back with another history fails that check, and the index starts over. A log that comes back shorter uses the older of two copies, or waits to catch up. Tracking which positions had been synced would have avoided the wait, at the price of a rule that differs between home and remote lanes.

## Restart

Keys have no file. They are read again from the last 5 minutes of the home's lanes. With 90 million events on disk and 15.6 million keys, on 2 cores of a busy machine:

| | Seconds to open the log and the index |
|---|---|
| First version (one run, under a profiler) | 14.2 |
| Tables sized beforehand from the runs' counts, no heads for entries that the runs cover, and a batch's cache misses overlapped | 5.4 to 8.5 |

We had expected the 3 GB of log to dominate. It was the tables' growth: each key was moved about five times.
