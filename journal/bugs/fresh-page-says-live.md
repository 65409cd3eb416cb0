# A page that had just loaded said `live` while the outbox was late

**Found by** a model that was testing the outbox, at `00c334bc`. A board had a late row, and an open page said `lagging`. A new page said `live` for 5.1 s, until the next heartbeat.

**Cause.** `Heartbeats.lagMs` started at 0. A snapshot tells how old the latest heartbeat is, but not what it said.

**Fix.** A page subscribes to the heartbeats with `last: 1`, and is `live` only if that heartbeat is of its snapshot's run, and does not call its board late. If there is none, it says `lagging` until the next. A board that opens beside others takes the heartbeat that their stream last brought, since going back in that stream would make them all say `catching_up`.

**Not chosen.** Putting the lag in `lantern_generation`. That needs new relays and a new column, and a cached snapshot would give an old lag.

**Tests.** "a new page is not live, even for a moment" in `heartbeat.test.ts`, and `outbox-fresh-page.test.ts` in Chromium, on sockets and on event streams.

**Cost.** One replayed heartbeat for each page load. The client keeps the last event of each topic that it reads.
