# A source that failed was the next one tried

**Found by** a model reading the code for fixed limits and forgotten failures. The simulator then showed each case.

| How it showed | Cause | Fix |
|---|---|---|
| A region never got its backlog from a home of three whose leader's reads hung | It left the stuck parent, and chose it again | `Sources` remembers a failure for 30 s. That source is the last choice, its neighbours are asked, and no plan leads back to it |
| Nor a snapshot | Heartbeats counted as progress, so the pull never ended | It ends after 8 s with no piece, not counting a frame that is still arriving, and is such a failure |
| A replica never caught up beside a sound neighbour | Each copy from the other ended at once, which restarted the timer that shuns it | Copies that leave the lane where it was for 3 s shun it too |

A snapshot's limits for dialling and for its next piece double with each one that brings nothing, up to 16 times, so work that is only long ends. The limit on silence stays.

**Not changed.** Pieces that do not fit are still asked of the same parent. A parent's entries are checked against the lane when it accepts, so the misfit is another source's, or a new epoch's, and blaming the parent would only add a detour.

**Cost.** After a parent has been stuck, a lane may take a longer way for 30 s. None of this was run on real processes: it needs reads that hang while writes go on.

**Test.** The first four of `FailingSourceTest`, of which the third needs the doubling.
