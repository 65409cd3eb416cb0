# Open pages miss that the application has left the relays behind (bounded)

**Found by** a model testing pages and the outbox.

**Cause.** The old database still works, so all that reaches an open page is consistent. Nothing connects the new one to Lantern.

**Fix, in part.** Only the application's backend knows, so a `live` page [loads its snapshot again](../outbox-last-resorts.md) every 5 to 10 minutes. The new database vouches for none, and the page stops saying `live`.

**Cost.** One load for each open page in 7.5 minutes, on average: 4,400 a second for 2 million pages. A page says `catching_up` during it, and gets no events until a load succeeds.

**Still open.** Until then the page is `live` and wrong. The old database, the relay and Lantern see just what they would if nobody were editing, so a bound of seconds needs every page to ask the backend every few seconds.

**Tests.** "stays live on one snapshot for 5 to 10 minutes" in `heartbeat.test.ts`. One in `outbox-known-bugs.test.ts` allows 15 s, and is marked as expected to fail.
