# A page that reconnected said `live`, though its board was late

**Found by** a model that was testing the clients on real processes. A page's connection was down for a moment as a heartbeat called its board late. It returned to `live` on the old board for 5 s, while a page beside it said `lagging`.

**Cause.** A replayed heartbeat may be of any age, so the page ignored what it said of lag, good or bad.

**Fix.** Such a heartbeat can end `live`, and only a fresh one can bring it back.

**Test.** "a page that reconnects heeds a replayed heartbeat" in `heartbeat.test.ts`.

**Cost.** A page may say `lagging` for up to 5 s after reconnecting, for a delay that ended while it was away.
