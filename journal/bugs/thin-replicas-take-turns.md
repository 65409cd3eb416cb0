# Replicas that can only carry a feed together took turns at it

**Found by** a model testing the fix of [choke-moves](choke-moves.md).

**How it showed.** Each of a region's three replicas can receive enough for three lanes of the eight, and not for four. One is choked for 10 s, and mended. From then on the lanes go round the replicas, and on real processes viewers were 16 s behind 100 s later, and falling further. No event is lost. The last release moves no lane, and catches up in 11 s.

**Cause.** `ThinEnd` could not tell a thin machine from one that had been given its neighbours' lanes, so one yield caused the next. The newest finding outlived the older ones, so an even share lasted only about 5 s.

**Fix.**

- A replica that falls behind while it covers for a neighbour gives up only the lanes that it covers. If nobody else takes them they return to the one that yielded, which drops its finding after 5 s.
- A lane that loses ground is no finding while the replica's lanes gain together.
- Once the neighbours have proved no better, a replica gives up its own lanes only if their backlogs grow by 3 s in sum. That lasts 10 minutes.

On real processes the share was even 10 s after the mend, and viewers were 0.1 s behind from 15 s after it.

| Tried | |
|---|---|
| A finding that is made while the neighbours yield ends 0.5 s after theirs, so that all start over | 24 s behind in place of 16. Not traced |
| The first two rules alone | Enough for the test. With almost nothing to spare, a backlog shrinks too slowly to count, and the lanes still went round, about every 12 s |

**Cost.** A thin replica that covers for another needs one more finding, of 3 s or more, to give up its own lanes. For 10 minutes after a finding that led nowhere, one that only just keeps pace keeps its lanes and its backlog, even if a neighbour has room by then.

**Test.** `ThinHostTest#orThroughAllIfOnlyTogetherTheyReceiveEnough`.
