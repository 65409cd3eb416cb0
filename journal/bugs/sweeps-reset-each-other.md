# Two databases reset one board in turn for ever

**Found by** a model attacking [the sweep](known-foreign-publish.md). The application had moved to a copy with its own relay, and the old database's relay still ran. After one edit, a page was not `live` for 69% of the time.

**Cause.** Each sweep took the other's reset for a foreign number.

**Fix.** A sweep's reset skips about 50,000 numbers, to a multiple of 9,973. A board that still has such a number gives way to a topic that is that far ahead. The idle database is the first to fall behind, so the one that is edited has the last word (`Gap`). A sweep asks for a reset only if the board's number is still the one that it compared.

**Wrong guesses.** A growing wait between resets needs no signal. But both sides would wait alike, so the pages would still be broken for half of the time.

The first fix had a challenge and an answer, told by the size of the gap alone. A model testing the clients broke it in two ways. With two idle databases, each answer put one of them out of range, and the resets never ended. And a second relay's late request moved a board by one more number, so that the wrong side answered. It also ignored any stranger's number 50,000 to 100,000 ahead.

**Tests.** `GapTest`; "a database that still holds a board gives way" and "two relays that find the same event" in `outbox-strangers.test.ts`.

**Cost.** Such a board's pages reload, and are not `live` until the answer. That comes again after about 900,000 edits, or a new generation. If a stranger leaves a topic 50,000 to 1,000,000 ahead of a board that the sweep has just reset, only the board's next edit mends it.

**What was left.** The wrong database could still win, after [a copy](idle-copy-wins.md) or [a new generation](edited-database-gives-way.md). Pages now do without the last word.

The sweep, `Gap` and their tests have since made way for [owners](../topic-owners.md). An idle database now does nothing to a topic that another has taken over.
