# Storms on two cores and 8 GiB

## The problem

15,000 clients took 5 to 6 s to catch up on 20 s, against a goal of 3, and 76 s on 9 minutes, against
60. The second figure flattered us. That machine had more memory than log and a disk of several GB/s,
and the generator opened at most 4,000 connections a thread until they had been answered on every topic.

So the replica now runs in a memory group of 8 GiB, on a disk capped at 600 MiB/s, and the storm
really comes at once. The old code then took 93 s. One pass over the 20 GB takes 33.

## After 20 s: where the time went

In a profile of the old code, a storm cost about 6 core-seconds beyond the feed and live delivery.

| Cost | Change | Result, in one profile each |
|---|---|---|
| A system call for each event, 1.8 µs | Map a stretch once it has been picked at 256 times | Replay fell from 2.2 to 1.2 core-seconds, with the next row |
| zstd pulls a whole dictionary into the cache whenever a context changes to it | A context for each dictionary, and one copy of equal ones | A live event fell from 6 µs to 2.6 |
| A socket write for each topic's page | Short pages wait for the client's others | One write in place of about four |
| The collector | [A larger young generation](jvm-settings.md), and 5 fewer objects a subscription | 1.7 to 0.7 core-seconds |

We had refused to map files because a page fault holds up a collection. That still stands, so a
stretch is first read in order, in a call that holds up nobody, and stays mapped for only seconds.
With no system call to save, sorting a round's reads by position was no longer needed, and went.

**Holding returning clients back** while the replay queue is long (3bffa56) should have spared the
partial writes and `lagging` statuses of clients who wait. It took 4.0, 4.1, 4.6 and 4.6 s, against
3.6, 3.9, 5.0 and 5.0 without. That is no clear gain, so it was removed.

**Taking the compiler out of the way** did not help either. On a 32-core machine with other work on its
other half, in turns, the storm took 3.4 and 3.9 s as it is, 4.2 and 4.3 with the compiler's threads
niced, and 4.1 and 4.5 with the first compiler alone. In one run a process's second storm saved only half a
core-second, so a rehearsal at start-up was not built.

What is left, in core-seconds: socket writes 2.0 (live events included; three fifths of it is loopback's
receiving side), replay 1.4, the compiler 0.8, the collector 0.6, and 0.9 for the rest of the gateway.
The feed takes 0.65 of the two cores throughout. The first second and a half goes on handshakes and on
code that has never run; after that 6,000 clients a second catch up.

## After 9 minutes: reading the disk once

Each row adds to the one above. Seconds until all had caught up; every run is shown.

| Change | Seconds | Read, GB |
|---|---|---|
| The old code | 93 | over 24 |
| Mapped stretches and three threads, with the generator's old pacing | not done at 90 | over 51 |
| A replay's next page goes straight to its lane's turn | 71 | 34 |
| Those threads give way to the others, and a crowd maps after 2 picks | 71; 79 with four threads | 31; 32 |
| `MADV_RANDOM` on the mappings | 59, 60, 64 | 21 |
| One lane loads while the others are decoded | 55, 57 | 21 to 23 |
| A connection's `lagging` statuses share a write | 48, 49.5; 74 on a slower machine | 21 |

Wrong guesses:

- **That clients were missing their lane's turn for lack of processor time.** Lowering the threads'
  priority changed nothing in the total. We kept it because the turns' log showed nearly every lane finished in one.
- **That what had just been read would stay in memory.** Turns grew from 2 s to 8 as the storm went
  on. Linux counts a mapped page as used, so finished lanes filled 5.3 GB of its active list, and the
  next lanes were evicted from the remaining 0.9 before they were decoded. `MADV_RANDOM` turns that
  credit off.
- **That three threads would overlap disk and processor by themselves.** They shared the disk, so they
  finished loading together, and left it idle together.

Reading each lane straight into a buffer of our own, past the page cache, would need 500 MB a thread,
or a second pass for every client's later pages. It was not built.
