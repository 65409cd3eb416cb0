# The manual's pool ended the backend when PostgreSQL restarted

**Found by** a model that followed the manual as a newcomer.

**Cause.** `pg.Pool` emits `error` when an idle connection breaks, and `withPulse` had no listener. The pulse keeps a connection idle nearly all the time. Every test had passed it a pool that already had a listener.

**Fix.** `withPulse` adds one. The example already had one. The sink's two `pg.Client`s have none, on purpose: it runs under something that restarts it. No other sample opens a pool.

**Test.** `outbox-pulse.test.ts`, "the manual's backend outlives a restart of its database".

**Cost.** None.
