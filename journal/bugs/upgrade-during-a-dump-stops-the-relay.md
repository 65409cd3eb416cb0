# A relay that is upgraded during a dump sends nothing until the dump ends

**Open.**

**Found by** a model attacking [the fix for short restores](short-restore-keeps-generation.md), which caused it. None of 15 edits reached a page in 30 s. The page said `lagging`, and nothing was lost.

**Cause.** That fix adds the column `epoch` to `lantern_generations`. This needs a lock that `pg_dump` withholds for its whole run, and heartbeats need the column.

**Not yet tried.** A new table for the epochs would need no such lock.

**Test.** In `outbox-known-bugs.test.ts`, marked.
