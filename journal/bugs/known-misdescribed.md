# An event that misdescribes its change leaves pages wrong

**Found by** a model testing pages and the outbox.

**Cause.** The meaning of an event is in the application's own code.

**Why Lantern cannot notice it.** Take two applications that write the same rows and the same event, whose `onEvent`s differ so that one page ends right and the other wrong. The database, the relay and the client see the same in both, so any rule that takes `live` from the second takes it from the first. That holds for every event. So the only sound rule is to believe none, and load after each, which is to have no events.

The same holds for a snapshot whose cards and number come from two statements: `load` returns what a right one would. One sign is there, a number that grew during the load. But on a busy board it grows during every load, so a page that waited for a still one would never be `live`.

**Tried, and undone.** Only a new snapshot mends such a page. [Loading one every 5 to 10 minutes](known-app-moved.md) did, after 395 and 507 s, but froze other pages. The next such event made it wrong again.

**Fix.** The application sends [a checksum of the board](../pulse-and-checksum.md) with each snapshot and event, and the page computes the same. The manual's recipe and the example do. That is no fix for programs that lack it.

**Tests.** `checksum.test.ts` and `outbox-recipe.test.ts`. A page with no checksum still stays `live` and wrong, which has a marked test in `outbox-blind-spots.test.ts`.
