# Deleting outbox rows failed after a restore

**Found by** the seeded test on real PostgreSQL, at seed 4613.

**Cause.** The trigger that notices such deletions writes to one of the relay's tables. The backup lacked those, and no relay had made them again yet.

**Fix.** The trigger goes on without it, as a new table starts a generation anyway. It holds the lock of the relay's set-up meanwhile, or that generation could start before the deletion commits, and miss it.

**Test.** "rows can be deleted while the relay's tables are missing" in `outbox-migrations.test.ts`.

**Cost.** A savepoint for each row that anyone but the relay deletes.
