# Leads on lost data

Models that read the code left these suspicions. Each was tried in the simulator unless it says otherwise.

| Lead | What was seen |
|---|---|
| A neighbour refills from a spliced folder | It ends with the live history: `RollbackTest` |
| Passing read errors on `.idle` files | [Fixed](bugs/passing-error-drops-the-lane.md) |
| Suspects are counted by old voters, in other steps than 2 to 3 | No cursor was given twice from 4 to 5, 3 to 4, 4 to 3 or 5 to 4: `MissedChangeTest`. `OtherHistoryTest` has 2 to 1. With `vouch` it was [a bug](bugs/vouch-after-missed-add.md) |
| A follower takes its leader's freshness before their histories are compared | From reading: it compares first, a leader's word counts only once the log reaches that position, and dropping a lane forgets it |
| A home that can only call out is never asked by a recovery | `RefillFromAfarTest` covers it |
| A replica that takes slices exits after a rollback | It goes on: `RollbackTest` |
| An empty keeper counts as caught up for good | No viewer was reset when a column started empty and cut off: `GatewaySourcesTest` |
| A replay loses its dictionary in its grace | [Fixed](bugs/slow-replay-is-reset.md), from reading |
| Only the home is restored over its folders, behind another region | It serves again, and all is read back: `RollbackTest` |
| A reader that had stalled for 2.8 s was told 1.1 s too little lag | Not repeated. A status is true when it is sent, and that one can have lain in the socket |
| A split strands a column past `max_hold` | From reading: those viewers are reset, which the promises allow after `max_hold`. The lane does not count as received before |
