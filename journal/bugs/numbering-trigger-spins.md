# A trigger that numbered the board made the relay spin

**Found by** a model testing the clients and the outbox. With `new.seq := old.seq + 1`, the first new generation set off 35 resets a second, for ever and with nothing in the log.

**Cause.** The relay never looked at whether its update had moved `seq` past the fence.

**Fix.** It does, and otherwise treats the board as [one that refuses](one-board-blocks-all-resets.md), and names the cause. The manual gives the condition that exempts the relay.

**Test.** `outbox-stalls.test.ts`, its second case.

**Wrong guesses.** Skipping the application's triggers takes a superuser, and would skip those that it needs too.

**Cost.** None.

**Still open.** The board's pages say `lagging` until the trigger is mended.
