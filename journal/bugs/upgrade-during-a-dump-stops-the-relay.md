# A relay that was upgraded during a dump sent nothing until the dump ended

**Found by** a model attacking [the fix for short restores](short-restore-keeps-generation.md), which caused it. None of 15 edits reached a page in 30 s. The page said `lagging`, and nothing was lost.

**Cause.** That fix added the column `epoch` to `lantern_generations`. This needs a lock that `pg_dump` withholds for its whole run, and heartbeats needed the column.

**Fix.** A home's epoch is a second row of that table, `HOME/epoch`, so the upgrade changes no table. Every query of 0.4.0 passes it over, as no home's name has a slash, and its topic and identity are empty.

A new table would need no lock either, but was not built. `pg_restore --clean` of an earlier dump drops the relay's schema, and fails to if that holds a table which the dump lacks.

**Test.** "a relay that meets 0.4.0's tables during a dump" in `outbox-migrations.test.ts`.

**Cost.** One more row is written for each heartbeat.
