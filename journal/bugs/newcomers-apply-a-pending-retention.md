# New replicas applied a pending retention once the old one stopped

**Found by** a model that was testing other testers' leads, on real processes.

**How it showed.** A home grew from one replica to three with a mistyped `5s` in its file. The newcomers started before they could reach the old replica. When that one later stopped for 10 s, every event expired.

**Cause.** A replica on an empty folder asked its neighbours once, and recorded the file if none answered. It heeded a neighbour's longer time only while that neighbour was in reach.

**Fix.** A replica asks until every neighbour has answered, and records the longest time that it hears of. Orders carry stamps, so a time from before the latest order does not come back that way. [What is in force](../../design/settings.md) has the rules.

**What remains.** A newcomer records the longer time up to 2 s after it reaches a neighbour. The log does not hold it yet.

**Test.** `PendingRetentionTest.newcomersThatHeardNobodyAtTheirStartExpireNothingOnceTheOldReplicaStops`.

**Cost.** A longer time in one replica's file now stays in its whole region until an order, even after that replica has gone.
