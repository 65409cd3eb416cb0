# A subscription with `last: N` replayed more than N events

**Found by** a model that checked every answer to `last` on real processes, under concurrent publishes. About one answer in a hundred had `head` more than N past `seq`.

**How it showed.** `last: 5` was answered with `seq` 54 and `head` 60. Nothing was lost or repeated, but the replay was longer than promised.

**Cause.** The start was counted back from the head when the request arrived. The answer waited for a read of the log, and named the head that the read saw.

**Fix.** The start is counted back from the head that the answer names. Naming the older head instead would have broken the rule that `head` is the replica's latest.

**Cost.** None.

**Test.** `WatchTest.eventsThatComeBeforeTheLastAreReadDoNotLengthenTheReplay`.
