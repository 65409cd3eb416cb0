# A restarted relay said that old rows were on time

**Found by** a model testing the clients and the outbox. A page whose reset waited behind a lock went back to `live` for one heartbeat when a relay was restarted.

**Cause.** The relay took the other relay's heartbeat as proof that it knew the rows' ages, which it counted from its own start.

**Fix.** A row is dated by [the last time that every row had been seen](../outbox-coverage.md). Before the first scan there is none, so it is late.

**Test.** `outbox-lag.test.ts`: "a relay that takes over from another".

**Cost.** A page whose row is in flight as a relay starts may say `lagging` for one heartbeat.
