# Deadlocks while a dump was restored (not the relay's)

**Found by** a model testing the outbox: six edits failed with `deadlock detected` in a run with restores.

**Cause.** `pg_restore --clean -1` locks the tables in one order, and an edit in the other. In 20 restores under edits, with two relays, PostgreSQL logged 23 deadlocks. Each was between the restore and an edit, and no relay was in any. With no relay there was 1, and in another run 8 edits failed that way. In 14,870 changes with relays and no restore there was none.

**Fix.** None is needed. The loser is rolled back, and its caller is told. The restore can be the loser, so stop the application's edits first.
