# A deleted board could not be made again while its old rows waited

**Found by** a model testing the clients and the outbox. With the home frozen, the manual's `moveCard` made a board, it was deleted, and `moveCard` then failed on the outbox's key until the home was back. Nothing is lost, and no page is wrong.

**Cause.** The new board starts at 1, where the old one's row still waits. The deletion's reset would clear that row, but the relay is busy sending it, or no relay runs.

**Fix.** The trigger that asks for the reset also deletes the rows that the reset would replace. It sets the relay's flag meanwhile, so that this is not taken for lost history. A rename, and an update that takes `seq` back, had the same fault and get the same fix. The upgrade from 0.4.0 replaces both functions anyway.

If the deletion fails, the commit goes on without it. Under `repeatable read` it fails whenever a relay has just taken one of the rows.

**Wrong guesses.** A model attacking the fix found two faults in it. A deletion waited 5 s for a frozen relay's locks, so it now skips locked rows. And if `boards.topic` had its own collation, the outbox's key could not be searched, so deleting 40,000 boards took 26 s. Both triggers now look the topic up through a variable, which drops that collation.

**Tests.** "can be edited while its old rows wait", and the next three, in `outbox-deletions.test.ts`.

**Cost.** One more lookup by index for each board that is deleted. Its pages get the reset in place of its last edits.

**What is left.** The triggers run at commit, so a transaction that deletes a board and makes it again can still fail in this way, as a marked test in `outbox-known-bugs.test.ts` shows. So can any, if the functions' owner may not update and delete from `outbox`.

**A fix that was taken back.** With `board_deleted` running at once, that test passed. But a model attacking it deleted a board and then that board's outbox rows, in one transaction. The second statement now took the reset's row, so the topic was never reset, and every page reloaded. A lost reset is worse than a failed transaction. "a deletion keeps its reset" in `outbox-deletions.test.ts` guards against it.

**A second try,** not kept. Another trigger, which runs at once and only clears the old rows, also passed the marked test. But it holds those rows' locks from the `delete` until the commit. The run of `outbox-deletions.test.ts` then stopped for good at "a deletion commits though a relay has taken a row", where the relay's own deletion waits for them. So one long transaction could stall a relay, which is worse than a failed one.
