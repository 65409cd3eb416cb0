# A crowd of cursors shares a pass

## The problem

One thread served all recent cursors, a topic at a time, and decompressed every event. That is some
25,000 reads a second whatever the cores. When 150,000 viewers returned through a replica's gateways,
they needed 700,000 reads and waited over 30 s. Pages that came faster than a link took them were
dropped and read again.

To see that on one machine we first built [light gateways](../design/load-generator.md#light-gateways). They sit
on the gateway's own `Upstream`, so the same code times the old protocol and the new.

## Scan the log, or walk its index?

**A scan** reads each lane forwards from the oldest cursor, and looks every event up in a table of the
crowd's topics. **A pass over the runs** sorts the crowd's reads as the [runs](replay-layout.md) are
sorted, finds them all together, and copies only the events that they name.

`IndexBench` ran both on one log of 150,000 events a second in the page cache. The scan (879ea3a) is a
floor: it is told where to start, takes each topic once, and has no queue, page or budget. The pass is
the whole product. Processor seconds, on 4 cores of a shared machine; the range of 3 or 4 runs:

| Clients, with 6 topics each | Away | Scan | Pass |
|---|---|---|---|
| 1 | 20 s | 0.29 to 0.31 | up to 0.02 |
| 1 | 120 s | 1.6 to 1.9 | 0.01 |
| 15,000 | 20 s | 0.43 to 0.55 | 0.48 to 1.04 |
| 15,000 | 120 s | 2.3 to 2.8 | 2.2 to 2.6 |
| 150,000 | 20 s | 0.51 to 0.63 | 4.9 to 7.4 |

So the scan is far cheaper for the largest crowds, and we still chose the pass:

- A crowd arrives over seconds, and each latecomer and each full gateway needs another scan, at the
  whole price. A pass costs only as much as its reads.
- A scan gives events in the log's order, so a client would get its backlog one event at a time, and a
  socket write is the dearest thing that a gateway does. A pass gives each topic's events as one page.
- A lone cursor needs the runs anyway, and is simply a pass of one. Expiry, resets and damage are
  judged by one piece of code.

In the real storm of 150,000, the passes took 7 of the replica's 20 core-seconds and kept up with the
reads as they came. If that share comes to matter, a scan for dense crowds is the next thing to try.

## Who is alone?

[Two orders at once](fair-replay.md) kept a resume ahead of a flood, at two set entries a read under one
lock. It also did nothing for a read among its equals. Now a read is sorted once, as it comes: it is
alone if few others of as good a rank have just come from its reader.

| Rule, not built | Against it |
|---|---|
| The lone thread takes the newest light read | In a storm everyone is light. It would spend the whole budget on reads that share nothing, and scatter a cold disk |
| Alone if few as light are *waiting* | A history page then waits out a storm that has long finished arriving |

While a storm is still arriving, a read that looks like its members is one of them.

## Wrong guesses

- **That any lone read could overdraw the budget.** A test showed a flood's own trickle using up the
  overdraft. Only a quiet connection's first page may now.
- **That a lane is always worth waiting for.** A sweeper stayed 250 ms for a crowded lane's next pages,
  which suits a cold disk. With the log in memory, 40 lanes spent 3 of 5 s idle. It now waits no longer
  than the lane took to load.
- **That the replica's own clients would gain as much.** In `IndexBench` a replay of 20 s for 15,000
  fell from 1.6 to 2.5 processor seconds to 1.2 to 1.4, and of 120 s from 10 to 5. But replay was only a
  fifth of their storm. Socket writes and the feed fill the two cores.

## No more low priority

The threads for old cursors ran at nice 9, so that pages were made no faster than they were sent. But
they took locks that the core and the client port need, and could be set aside while holding them. The
budget now does the pacing, and every thread has the same priority.

That may cost those who stay a little. With `long-storm.yaml` on a 2-core replica, in turns on a busy
machine, their p99 was 104 and 88 ms against 64 and 50 before. The storm took 25 and 18 s against 21
and 21. A cold disk was not timed again.

## What it gave

[Earlier measurements](earlier-measurements.md#gateways-and-storms) has the figures. The first build (59dd6d7) cleared
the storm of 150,000 in 4.0 to 6.2 s, but left those who stayed 1 to 2.3 s late. That went once slices
were sent ahead of a storm's requests.

One gateway's own storm got no shorter. Of about 8 core-seconds, its client port takes 4, the link's
thread 1.5, the collector 1.3 and the compiler 1. We tried these on it, and kept none:

| Option | Result |
|---|---|
| `-XX:NewSize=200m` | No less time in the collector, and longer pauses; one run |
| The whole heap from the start, touched, and over half of it young | The collector fell from 1.3 to 1.6 core-seconds to 0.5 to 0.8. The storm took 2.8 s against 3.7 and 4.0 on one machine, and 6.2 and 6.3 s against 6.2 and 9.4 on a busier one. An idle gateway holds 220 MiB more, and no default suits every size of heap |
| Only the first compiler | The compiler's 1.8 core-seconds went to slower code instead |
| A storm in the ahead-of-time cache's training run | The compiler took 1.4 to 1.9 core-seconds against 1.8 to 2.3, with no clear change in the storm |
