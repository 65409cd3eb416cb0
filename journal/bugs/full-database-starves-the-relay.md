# A relay stops while its database takes no more connections (open)

**Found by** a model testing the outbox. An application took each free connection, and the relay went from three to none in 25 s. Pages said `lagging`, and nothing was lost. 0.4.0 does the same.

**Cause.** A relay replaces one connection every 5 s, to learn where its address now leads. If that fails, it closes the others too.

**Nothing was built.** The plain fix is to keep the old connections when the refusal is `too_many_connections`. But that refusal does not say which server gave it. After a failover, a new primary may be full while the old one still runs, and the relay would then keep pages `live` and wrong. Reserving connections for the relay, by a `connection limit` on the application's role, avoids both.

**Test.** The last in `outbox-rights.test.ts`, marked as expected to fail.
