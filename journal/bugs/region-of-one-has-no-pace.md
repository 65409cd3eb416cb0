# A region of one catches up with no pace (open)

**Found by** a model that wrote tests for the limits in the relay's design.

**How it shows.** After a cut of 20 s, the backlog fills the replica's processor, and its own publishes get 504.

**Cause.** The pace steers by round trips to neighbours, and it has none.

**Tried, and not kept.** With no neighbour, the lateness of the replica's own tick stood for the round trip. The marked test then had no 504, but a publish took 3.3 s where 0.5 is allowed. Why was not traced. The rate starts at its most, so a whole window is probably on its way before the first tick is late.

**Test.** `FullHostsTest#andInARegionOfOne`, marked.
