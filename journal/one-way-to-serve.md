# One way to serve a client

## The problem

A replica served the lanes that it keeps from its index, through `Watches`, `LiveFeed` and `EventCache`, and all
others from slices. `RoutedTopics` joined the two. So the port had three implementations of `Topics` behind it, and
each new question had to be answered in all three. We would make them one if a region of three measured no worse.

## First try: a replica as its own gateway

`f98a7b9` makes a replica its own gateway, with `-Dlantern.loopback=true`. Both ends of the link share one thread and
no socket, so it adds one hand-over between threads.

Three replicas shared 8 virtual cores, with 12,000 viewers on 5,000 topics. The two ways ran in turns, three times.

| | From the index | From slices |
|---|---|---|
| 1,000 events/s: a replica's cores | 0.58, 0.52, 0.47 | 0.62, 0.56, 0.56 |
| p50; p99, ms | 8.9 to 9.2; 17 to 19 | 9.3 to 9.9; 17 to 19 |
| 100 events/s: cores | 0.21, 0.19, 0.17 | 0.25, 0.23, 0.25 |
| p50; p99, ms | 3.5 to 4.5; 5 to 6 | 4.0 to 4.7; 6 to 7 |
| All return: caught up after, s | 1.69, 1.52, 1.52 | 1.74, 1.70, 1.86 |

### Why not

Slices lost every pair: 7 to 18% more processor under load, and 17 to 46% more when quiet. We did not profile the
difference. By the code, each batch is parsed a second time, a leader decompresses what it has just compressed, and
one more thread wakes for every entry. Small regions already pay most for small pieces of work.

## Second try: one core over two sources

The first try lost on hand-overs, so this one adds none.

| Option | Verdict |
|---|---|
| The apply thread feeds `Mirror` directly | Not built. Every topic of a replica would get a second head, a sweep and a limit, under one lock for all lanes. The index would still need a table of watched digests |
| Slices are applied to the index's `Watches` | Not built. It adds a lookup to each slice, beside the one in `Filter` |
| The port's threads unpack pages | Not built. It moves a storm's decompression onto the threads that send live events |
| One queue for both sources | Not built. Slices wait while their queue is long, so a busy kept lane would hold them back |
| One core, with the index and slices as sources | Built, and kept |

`ServedTopics` is now the only `Topics`. It owns the routing, the taps and the sharing of pages. `SharedReads` moved there from the gateway's link thread, and took a lock. `EventCache`, `RoutedTopics` and the three kinds of tap are gone.

**A wrong guess.** We expected to delete 600 lines, with `Watches` and `LiveFeed`. They turned out to be no copy of `Mirror`. They find the watched groups of a whole batch, which on the other path the serving replica's `Slicer` does. What the two shared was a topic's list of taps, which is now `Watchers`. The server is about as long as before.

`bench/regions/three-replicas`: three replicas of 2 cores, 36,000 viewers and 20,000 events a second. Four in five viewers leave for 20 s. The builds ran in turns on an otherwise idle machine of 32 cores, and lost nothing.

| | Before | One core |
|---|---|---|
| Calm: a replica's cores | 1.13, 1.10, 1.07 | 1.06, 1.03, 1.09 |
| p50, ms | 14.5, 14.1, 13.8 | 13.3, 13.5, 14.0 |
| p99, ms | 71, 38, 41 | 33, 39, 41 |
| Storm: a replica's cores | 1.42, 1.35, 1.28 | 1.28, 1.28, 1.34 |
| p99 to those who stayed, ms | 92, 81, 73 | 71, 62, 74 |
| Half have caught up after, s | 1.66, 1.43, 1.40 | 1.39, 1.49, 1.53 |
| 99% have, s | 3.57, 3.23, 2.98 | 3.23, 3.10, 3.16 |

Every pair of ranges overlaps, so this is no loss and no proven gain.

**Not measured:** a gateway's storm on a quiet machine, though its reads now take a lock on the port's threads. That benchmark ran past its time limit on both builds. On four overloaded cores, one run each, a gateway's viewers caught up in 11.3 s, and in 10.4 s on 0.5.0.

### What it costs

- A replica's own lanes now have the gateways' second of grace: a cursor that has just expired may share the page of one that came in time. `SameAnswersTest` found that, because its standard was a replica. Its standard now keeps no pages. The promise allows 5 s.
- A topic's pages are kept once 8 reads wait for it together. The cache kept events from a topic's second read. Readers who come one by one now each read the log.
- Nothing frees kept pages on an idle process. They stay within their budget until the next read.
