# The pulse kept a quiet backend on the old primary

**Found by** a model that was testing the manual's failover, with the old primary left running. An edit 40 s later committed there, and was lost.

**Cause.** `pg.Pool` closes a connection that is idle for 10 s, and the next one follows the database's name. The pulse used that connection every 3 s, so it never closed.

**Fix.** `withPulse` and the example give connections a lifetime of 10 s, which moves a busy pool too. For copies of the old recipe, `lantern_pulse()` fails once no relay has written a heartbeat in that database for 12 s. The pool drops a connection whose query has failed.

A call that fails records nothing, so only a call within 4 s of a recorded one fails. The rest keep the pulse going, for relays that were merely down.

**Not chosen.** Ending the session with `pg_terminate_backend`. That needs rights which the function's owner may lack.

**Tests.** `outbox-pulse.test.ts`. Its first draft passed without the fix, probably because its own queries overlapped a pulse and opened a second connection. Its pools now have room for one.

**What remains.** A backend's edits go to an old primary that is still running until its connections end. With the old recipe that takes about 20 s after the relays have moved, and only if the backend is quiet. The manual's steps now say to restart the backends.

**Cost.** Each connection is opened again every 10 s. While the relays are down or cannot reach Lantern, backends log a failed pulse about every 6 s. While relays of 0.6.0 run beside newer ones, they replace each other's `lantern_pulse` every second.
