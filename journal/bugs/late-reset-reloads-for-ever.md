# A slow relay's late reset kept a board reloading

**Found by** a model testing the clients and the outbox. With one relay 150 ms away, a board that was deleted and made again ended one number behind Lantern, and its pages reloaded until its next edit.

**Cause.** The deletion's reset took any number, so the far relay could store it after the near one had moved on.

**Fix.** That reset [now has a number](deleted-board-stays-live.md), and a board that is made again is moved past it. A late copy is refused.

**Test.** `outbox-deletions.test.ts`, its last case.

**Cost.** None beyond that fix's.
