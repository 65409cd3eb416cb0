# After a foreign reset, a board's pages reloaded until its next edit

**Found by** a model testing pages and the outbox.

**Cause.** The reset took a number that `boards.seq` did not have, so every snapshot was older than it.

**Fix.** The [sweep](known-foreign-publish.md) moves the board past that number. The pages reload until it has.

**Test.** "a page goes live again after a reset that something else sent" in `outbox-strangers.test.ts`.

**Cost.** None beyond the sweep's.

The sweep has since made way for [owners](../topic-owners.md), so Lantern refuses that reset. The test is now the first in `outbox-owners.test.ts`.
