# A replica that was away undoes a longer `retention`

**Found by** a model testing changes of the config, on real processes. One replica of three was cut off or paused while `retention` went from 20 s to 10 minutes. It returned and led again. Cursors of 69 s were then reset in every region, 4 to 8 of 32, and 3 keyed retries of 32 were stored twice.

**Cause.** The replica aged two things in memory by its stale time, and nothing took that back.

- `Receipts` had moved its mark of what every region held a retention ago. As leader, the replica wrote that mark into the log as expired.
- It applied its backlog, and swept keys by the old time, before its next review of the settings.

**Fix.** A longer time drops that mark, as a restart does. Keys go by the lane's newest configuration too, which a replica has before it applies what follows.

**Not chosen.** Keeping every key for five minutes, whatever `retention` is. That would change what a reused key does under a short one.

**Wrong guess.** The first test had one key, and passed without the fix: a sweep takes one shard of the table at a time.

**Test.** `LongerRetentionTest`. Both cases failed before.

**Cost.** None measured.

**A mutant.** Keys now have two guards, so "An assumed retention drops no idempotency key" outlived its test, which still runs. It now names a case whose log has no settings.
