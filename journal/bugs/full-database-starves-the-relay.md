# A relay stops while its database takes no more connections

**Found by** a model testing the outbox. An application took each free connection, and the relay went from three to none in 25 s. Pages said `lagging`, and nothing was lost. 0.4.0 does the same.

**Cause.** A relay replaces one connection every 5 s, to learn where its address now leads. If that fails, it closes the others too.

**The plain fix is unsafe.** It is to keep the old connections when the refusal is `too_many_connections`. But that refusal does not say which server gave it. After a failover, a new primary may be full while the old one still runs, and the relay would then keep pages `live` and wrong.

**Fix.** The relay keeps its connections, shares them, and never gives up the last for a redial. Rows go on. But until a redial succeeds, its heartbeats vouch for no board, as when the pulse has stopped.

**Test.** In `outbox-rights.test.ts`: "a relay goes on while the database takes no more connections".

**Cost.** Pages get every edit, but still say `lagging` meanwhile. The next test there shows that, marked `full-database-shows-lagging`.
