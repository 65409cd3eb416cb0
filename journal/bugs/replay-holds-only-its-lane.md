# A young cursor was reset while its connection replayed another lane

**Found by** a model that was testing real processes at their limits.

**How it showed.** One WebSocket brought 399 cursors of Lisbon and one of Sydney, each 5 s short of `retention`, and read at 1 Mbit/s with no pause. Sydney's topic was reset as `expired` after 71 to 110 s.

**Causes.** There were two.

1. The log held expired events only for reads that it could see. A cursor that waited in the client port had made none, so its lane was trimmed.
2. A cursor is judged by how far its lane had expired when it arrived. A busy lane remembered that for only 51 s, so a cursor that waited longer for its first read was judged as of a later time. This one was found by reading.

**Fix.** Every 4 s each port thread names the lanes of the replays that have lasted since its last sweep (`WaitingReplays`). That starts the hold that a read of an expired event starts, with the same bounds: 150 s, and nothing on a disk that is half full. A gateway, or a replica of another column, passes the lane on in a new message, which 0.8.0 skips. A client that has read nothing for 15 s names no lane. A lane now remembers 204 s.

**Not chosen.**

| Option | Why not |
|---|---|
| Hold every lane of a replica while any of them reads expired events | The connection's other topics may be young, or lie on another replica |
| Send a small read for each cursor that waits | It needs no new message, but a crowd would repeat all its reads every few seconds |
| Hold from the cursor's own position | That is known only after its first read |

**Cost.** The port cannot tell a cursor's age. So any replay of over 4 s makes its lane keep up to 150 s more on its region's keepers, though its events may be far from expiry. A busy lane's memory of expiry takes about 60 KB, against 15.

**The 274 resets of `old-cursors.yaml`** fit the first cause. Those cursors had 60 s left, events stay 15 s more unasked, and the crowd took 77 s. That workload has not been run again.

**Tests.** `SlowReplayTest`, on a replica and on a gateway, and `LaneTimelineTest`. Each has a mutant.
