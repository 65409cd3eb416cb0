# One way to serve a client, not taken

## The problem

A replica serves the lanes that it keeps from its index, through `Watches`, `LiveFeed` and `EventCache`, and all
others from slices. If it took slices of its own log too, those three could go, and no answer could differ between
the two ways. We would do that if a region of three measured no worse.

## What was built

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

## Why not

Slices lost every pair: 7 to 18% more processor under load, and 17 to 46% more when quiet. We did not profile the
difference. By the code, each batch is parsed a second time, a leader decompresses what it has just compressed, and
one more thread wakes for every entry. Small regions already pay most for small pieces of work.

Both ways stay. They share the rule that judges a cursor, and `SameAnswersTest` compares their answers.
