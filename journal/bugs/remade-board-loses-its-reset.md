# A board that was made again during its deletion's reset got none

**Found by** a model reading the outbox's code.

**Cause.** No lock holds a board that does not exist. The reset's first statement found no board to move on, and its last found one, and so left no row for the deletion. If the topic had had no event, the new board's first was stored, and a page with a snapshot of the old board skipped it.

**Fix.** The deletion's row is left for every board that the first statement did not move.

The same reading found that a board with a null `topic` could not be deleted, as its trigger wrote that null to the outbox. It now writes nothing.

**Tests.** "a board that is made again during its deletion's reset" and the next, in `outbox-migrations.test.ts`.

**Cost.** None.
