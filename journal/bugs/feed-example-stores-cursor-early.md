# The guide's indexer stored a cursor before the work that preceded it

**Found by** a model that gave the sample an asynchronous search index, and killed it in its first reload. The index then lacked two of three boards for good.

**Cause.** A feed's callbacks are not awaited. An event's `add` stored its cursor while the reload was still running, or after an earlier `add` had failed.

**Fix.** The sample runs its calls in turn, and none after a failure. Past 10,000 waiting calls it closes the feed, and opens it again once they are done. The guide states the rule.

**Test.** `feeds.test.ts`, "the guide's indexer stores no cursor before the work that precedes it".

**Cost.** The sample makes one call at a time.
