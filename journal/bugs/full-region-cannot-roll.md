# A full region could not be restarted by `/stopz`

**Found by** a model attacking the fix of [dead-voter-counts-as-roomy](dead-voter-counts-as-roomy.md), which caused it. It was never released.

**How it showed.** All three disks were full. `/stopz` gave 409 on every replica, so a larger disk or a shorter `retention` could not be rolled out.

**Cause.** A voter was spare only if a majority of the others were storing, even where no majority was.

**Fix.** If too few voters store, those that still commit no-op entries count. The leader tells each follower in a new flag, since the count that it already sends also decides whether a stuck lane may be dropped.

**Test.** `StoringTest#butAHomeThatIsFullCanBeRestartedOneReplicaAtATime`.

**Cost.** One byte in each append, which older releases skip.
