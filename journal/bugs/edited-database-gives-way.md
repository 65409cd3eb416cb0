# An edited database gives way to an idle one

**Found by** a model attacking the outbox's fixes.

**How it showed.** 20 boards were moved twice, and their old rows left in two idle databases. A column was added on the active one, and each board edited. In two runs, 7 and 11 pages were still `catching_up` 60 s later. None was without the migration, with one idle database, or on 343fa51.

**Cause**, from reading. The edit jumps past the new generation, by over 1,000,000, so both idle sweeps reset the board again. If the active database's sweep runs between them, its board has a sweep's number, and [gives way](sweeps-reset-each-other.md) to the second. Any generation should do the same.

**Fix.** A page now [proves that its snapshot is current](../snapshots-newer-than-their-topic.md), and is `live` whichever database won. The script then had 0 of 20.

**Tests.** "is live again after a reset that was not its database's" in `landmark.test.ts`, and [the copy's](idle-copy-wins.md).

**Cost.** Those pages say `catching_up` for about 15 s. Pages of 0.4.0 still wait for the next edit.
