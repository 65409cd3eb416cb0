# Stalled readers make a small replica fall behind

**Better, but not shown to be fixed.**

**Found by** the audit's part `pressure`, seed 6303. Beside 1,000 readers stalled inside large events, a replica with a heap of 128 MiB became unready, and sent its readers away.

**Seen.** It made a full collection every 100 to 200 ms for 5 s, with only half its heap live.

**Likely causes,** from reading. All readers that waited for the spill file were woken together, and each might read its page again only to find the room taken. And with only the first compiler, AES-GCM wrote that file at 30 MB/s.

**Change.** Sixteen are woken at a time, at least 5 ms apart. The file uses ChaCha20-Poly1305, which ran at 106 to 121 MB/s there.

| Build | `not-dropped` | `undisturbed` | Full collections |
|---|---|---|---|
| Before | Broken | Broken | Not counted |
| The cipher alone, twice | Broken | Broken | 44 in the one that was counted |
| Both, twice | Held | Held once, and unsure once | 44, 34 |

The runs had three cores of a busy machine, so they say little. The collections are hardly fewer, so their cause may lie elsewhere.

Later, at a load average of 60 to 120, `pressure` and `pressure-tls` ran on seeds 4101, 5202 and 6303. Stalled readers broke no check in any. One run of `pressure-tls`, on 4101, broke `undisturbed`: beside half-sent first requests, one read took 4.2 s while the machine stalled for 1.7. The audit uses the serial collector, for which each collection of the old space is a full one, so their number shows little.

After buffers were [fitted to the heap](small-heap-oom.md), `pressure` held on seed 6303. On 5202 it broke `undisturbed` once: beside half-sent first requests, a new subscriber waited 2.1 s while the machine stalled for 0.7.

Before 0.6.0, `pressure` ran three times on seed 6303, on four cores of a busy machine. No listed break was beside stalled readers or half-sent requests, though a few answers took up to 1.7 s while the machine stalled. The first run found [another bug](unread-pages-refuse-a-colleague.md). In the other two, bystanders' publishes got 429 beside the flood of one topic.

**Test.** Only the audit.

**Cost.** Once the spill file has caught up, the last of 1,000 waiting readers on a thread goes on about 0.3 s later.
