# Two databases reset one board in turn for ever

**Found by** a model attacking [the sweep](known-foreign-publish.md). The application had moved to a copy with its own relay, and the old database's relay still ran. After one edit, a page was not `live` for 69% of the time.

**Cause.** Each sweep took the other's reset for a foreign number.

**Fix.** A sweep's reset skips 10,000 numbers. A relay that finds its board behind by about that much skips 50,000, and a sweep that finds it behind by that gives way. The idle database is the first to fall behind, so the one that is edited has the last word (`Gap`).

**Wrong guess.** A growing wait between resets needs no signal. But both sides would wait alike, so the pages would still be broken for half of the time.

**Test.** "a database that still holds a board gives way" in `outbox-strangers.test.ts`.

**Cost.** Such a board's pages reload, and are not `live` until the answer. That comes again after 50,000 edits, or a new generation. A foreign reset or flood that leaves a topic 50,000 to 100,000 ahead is mended only by the board's next edit.
