# The bounds of the admin port, and a test on a small heap

**The problem.** Four ways to run a process out of heap were found at once, two on each port. Each was memory that a client could make a process hold, and that no budget counted.

## Work in hand

| Option | Why not |
|---|---|
| A connection keeps its place until its thread ends | 256 requests of up to 96 KB are 24 MB, and a flood of abandoned ones would keep every probe out |
| A budget for bytes in hand, and 429 past it | The same flood would get `/healthz` refused, and the process restarted |
| 32 workers, and a line that a closed connection leaves | Built first. `/healthz` took 1.5 s behind 100 lookups of a topic |
| **The same, with lines apart for probes and for lookups** | Chosen. At most 5 MB is in hand, and the rest belongs to open connections, which can be closed |

With one line, a replica of 128 MiB took 380,000 abandoned requests for `/metrics` in 40 s, and failed no publish. It used to end after about 15 s. The first two options were only reasoned about.

## Requests and replies

Reading one request at a time would need no budget for pipelines. But Netty drops what its decoder holds when the input ends, and a client may finish sending before it reads. So the 16 stay, and are counted.

The budgets are fixed, and are not in `HeapPlan`. At 64 MiB the plan has no room for another thread's 8 MiB of input, and the outbox relay has an admin port and no plan. Replies have a budget apart, since one view of a large cluster can be larger than all requests together, and they lie outside the heap.

## Work that outlives a client's connection

A closed socket could have stayed counted until its requests were answered. One request that is never answered would then leak budget for good, and abandoned requests could stop the port from accepting. So a request lets go of its connection instead.

## The test

`RandomClientsTest` runs both ports in a process of 64 MiB, with topics in memory and routes that can be stalled. It plays 14 crowds, each mixed with others. The budgets that they can fill add up to about 33 MB. Nine seeds at once on two cores held at most 17 MB, and kept at most 1.4 MB after leaving, where 2 MiB is allowed. It has no TLS.

No step depends on speed: measuring too early can only miss a fault. The first version hung, since it waited for a ping that its client had read already. It also showed 1.2 MB that never came back, which was the test's own topics remembering each read.

## Compression

Browsers cannot withhold their offer of `permessage-deflate`, so `compress=0` in the URL declines it. The server cannot see that a proxy has dropped its answer. Two guesses were rejected:

- **Compress only for a client that has sent a compressed frame.** RFC 7692 lets a client send any message plain, so some would never get compression.
- **Withhold it from Safari 15.0 to 15.3, by its `User-Agent`.** That breaks the promise that an offer is taken, and covers one cause of many. The libraries' second dial covers all. The close with 1007 names the parameter, for pages that use no library.
