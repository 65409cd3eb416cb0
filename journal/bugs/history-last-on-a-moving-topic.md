# History's `last` got 410, or one event too many

**Found by** models that checked records of random runs. `last=N` got 410 `requested` though it brought no cursor, once in 6,000 reads. `last=20` once gave 21 events.

**Cause.** The start is searched for under one head, and the page was read under a later one, as if the client had brought that start as its cursor.

**Fix.** The page ends at the head that was searched up to. If its start has been lost, the request starts over. The fourth time it gets 429, so that it ends.

**Test.** `MovingHistoryTest`.

**Cost.** A second search, when a reset falls within the first.
