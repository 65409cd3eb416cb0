# A restore from backups of running replicas kept less than 0.4.0 did

**Found by** a model attacking [the fix for such backups](restore-live-backup.md), which caused it. Beside an intact region, a restored home kept 333 events a topic where 0.4.0 kept 688.

**Cause.** The lane was cut back to the gap in its backup on opening, and the recovery began an epoch there. Nobody asked the other region for the rest.

**Fix.** Opening notes where the backup ended. Until the lane has got that far again it neither stands nor votes, and fetches what follows from other regions, each entry chained to the last. It stops when all their replicas have said that they lack the next entry, after 10 s with no progress, or when a leader feeds it.

**Wrong guesses.**

- Keeping the gap and repairing it, as 0.4.0 does, needs a way to cut a running log back when nobody can fill it.
- At first each replica was called once. On a saturated machine one lane of eight gave its end up beside a running region.
- Waiting for `max_hold`, as [a lone home does](lone-home-gives-up-early.md), would stop a restore for half an hour whenever the other regions are lost too.

**Cost.** Such a restore takes about 10 s longer if some replica of another region is down, and none that answers has the entries. Each restored replica may fetch its own copy. The end is forgotten if the replica restarts meanwhile.

**Test.** `SplicedFolderTest#whatLiesInTheGapOfSuchBackupsComesFromAnotherRegion`.
