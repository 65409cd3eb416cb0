# The client misjudged whether WebSockets are blocked, both ways

**Found by** models that were testing the client behind proxies.

**How it showed.** Behind a proxy that passes the handshake and no frames, a page tried sockets for ever (`mute-socket-never-falls-back`). Behind the shipped nginx file, an outage moved all 20 pages to event streams, with no presence for up to 38 s after it (`nginx-outage-passes-for-blocked-sockets`).

**Cause.** The `open` event counted as proof that sockets work, and `/v1/homes` as proof that the server would take one. An unready server lists its homes, and refuses upgrades if its proxy asks it to.

**Fix.** Only a frame or a close code from the replica proves a socket. The check also fetches the socket's own path, where an unready server says so, and repeats both fetches after a socket has failed.

**Tests.** `fallback.test.ts`. "an outage moves nobody to event streams" in `connection.test.ts` let a silent socket pass the check, which was the bug, so its sockets now answer.

**Cost.** A check takes up to four small requests in place of one, and comes every 4 to 10 s during an outage.
