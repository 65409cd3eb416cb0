# One region's catching up makes the others late (open)

**Found by** the audit, and by a model that recorded clients' requests.

**How it shows.** A region returns from a cut while the home's egress is capped, and the others are 3 s late.

**Cause.** Traced in the simulator, with an egress of 1.5 MB/s and a feed of 0.6.

1. Each flow to the returning region starts its backlog at about 1 MB/s, though the plan already knows the egress as nearly full. The queue overflows within 0.25 s, before any receiver's report can act.
2. The live flows lose most of their datagrams, and their rates fall from 140 kB/s to between 12 and 35.
3. They take 2 to 3 s to win that back.

**What was tried.**

| Try | The others' worst lag, ms |
|---|---|
| As it is | 2,950 to 3,400 |
| Where the plan knows the egress as tight, a backlog on a link with no limit starts by yielding | 3,412. The flows still had limits of 1 MB/s from before the cut |
| Every backlog there starts at its feeds' rate | 1,819 |
| And so do answers to requests for old entries | 1,600 |

The limit is 1,250. What was left came with the planner's moves of live lanes. In the last try the returning region also fell further behind for 5 s, since each yield lowered its rates again. So none of it was kept.

**Test.** `SharedEgressTest`, still marked.
