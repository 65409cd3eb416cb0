# A copied folder obeys an order that a later one has undone

**Found by** a model that was trying to break the spreading of orders, on real processes. It showed in 2 of 2 runs, and its control passed.

**How it showed.** Lisbon was taken off a list, and put back while Sydney was down. The home then stopped, Sydney returned, and Lisbon's only folder was copied. Lisbon deleted its segments of that home. 0.6.0 passes.

**Cause, by reading.** Since cd016a80 a copy drops its stamps, so Sydney's stamp of the first order seems to be news.

**Fix.** A replica believes only [a copy of the log that is level with a working home](../settings-in-the-log.md).

**Test.** `OrderedListsTest.aCopiedFolderObeysNoOrderThatALaterOneHasUndone`.

**Cost.** While a home is down, a region that missed a narrowing keeps and serves its old copy.
