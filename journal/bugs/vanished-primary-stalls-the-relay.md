# A relay stalls for 30 s if the old primary vanishes in a failover

**Found by** a model that was testing the clients and the outbox on real processes.

**Steps.** Connect a relay to PostgreSQL through a TCP forwarder, and open a page. Start a copy from `pg_basebackup`. Lead new connections to the copy, and stop forwarding on the open ones without closing them. Edit the board on the copy.

**How it showed.** The edit reached the page after 37 to 43 s, in four runs of four. The manual says that a relay dials again every 5 s. In three runs it first dialled after 30 s. In the fourth it dialled after 1 s, and the edit still took 40 s.

**Cause.** The relay's loops block on the silent connections until `socketTimeout`, in `Database`. They can hold all four turns, and `redial` waits for one. A change of server drops only the idle connections.

**Control.** If the old primary goes on answering, the edit takes 5 or 6 s.

**Fix.** The redial waits only a second for a turn. If it reaches another server, it aborts the connections to the old one, those in use too.

**Test.** The last in `outbox-blind-spots.test.ts`.

**Cost.** A fifth connection, for a moment, while all four have been busy for a second.
