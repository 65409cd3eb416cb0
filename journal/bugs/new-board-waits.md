# A new board's first edit waits for the snapshots' standby (open)

**Found by** a model attacking the outbox's fixes.

**How it showed.** Snapshots came from a standby 5 s behind, and pages were `live` on boards that did not exist yet. The first edit showed after 5.7 to 12 s and 4 to 6 loads a page. 343fa51 took under 0.3 s and no load.

**Cause.** Since the fix for [foreign publishes](known-foreign-publish.md), a page whose board is absent reloads until a snapshot has it. By the code, a cached or failing `load` holds it for as long as that lasts.

**Fix.** None was tried. Trusting the first event again would undo that fix.

**Test.** A marked one in `outbox-known-bugs.test.ts`.
