# An edited database gives way to an idle one (open)

**Found by** a model attacking the outbox's fixes.

**How it showed.** 20 boards were moved twice, and their old rows left in two idle databases. A column was added on the active one, and each board edited. In two runs, 7 and 11 pages were still `catching_up` 60 s later. None was without the migration, with one idle database, or on 343fa51.

**Cause**, from reading. The edit jumps past the new generation, by over 1,000,000, so both idle sweeps reset the board again. If the active database's sweep runs between them, its board has a sweep's number, and [gives way](sweeps-reset-each-other.md) to the second. Any generation should do the same.

**Fix.** None was tried. Deleting the moved rows avoids it.

**Test.** None yet. It depends on the order of three relays' sweeps.
