# History's `last` got 410, or one event too many

**Found by** models that checked records of random runs. `last=N` got 410 `requested` though it brought no cursor, once in 6,000 reads. `last=20` once gave 21 events.

**Cause.** The start is searched for under one head, and the page was read under a later one, as if the client had brought that start as its cursor.

**Fix.** The page ends at the head that was searched up to. If its start has been lost, the request starts over. The fourth time it gets 429, so that it ends.

The first form of this fix gave an empty page if the search found everything lost. A model that tested it replaced a topic's contents with `[{reset}, {data}]`, and 38 of 7,698 reads showed as empty a topic that never was. Such a search now starts over too, if the head has moved.

The same model saw `lantern history --last 20` print up to 48 events, since it paged on to the newer head. It now stops at the count.

**Tests.** `MovingHistoryTest` and `ClientCommandsTest`.

**Cost.** A second search, when a reset falls within the first.
