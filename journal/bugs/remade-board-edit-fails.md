# A deleted board cannot be made again while its old rows wait (open)

**Found by** a model testing the clients and the outbox. With the home frozen, the manual's `moveCard` made a board, it was deleted, and `moveCard` then failed on the outbox's key until the home was back. Nothing is lost, and no page is wrong.

**Cause.** The new board starts at 1, where the old one's row still waits. The deletion's reset would clear that row, but the relay is busy sending it, or no relay runs.

**What a fix needs.** The deletion's trigger would have to remove the board's waiting rows, unseen by the trigger that takes such a removal for lost history. That replaces a function which the relay may not own, so it needs a step in the upgrade. It was not tried.

**Test.** `outbox-known-bugs.test.ts`, marked as expected to fail.
