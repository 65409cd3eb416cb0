# After an outage, Firefox pages come back late, and take WebSockets for blocked (open)

**Found by** a model that was testing the clients and the outbox on real processes.

**Steps.** In Firefox 153 ESR, open ten clients that each subscribe and join a room. Give each one address, on a loopback host of its own. Have the addresses refuse connections for 4 minutes, and then serve again.

**How it showed.** Topics took up to 45 s to be `live`, and rosters up to 78 s. In two runs, 6 and 5 clients moved to event streams, and reported "presence needs WebSockets, which are blocked".

**Cause.** Firefox seems to delay each WebSocket to a host that has been failing, by up to 60 s, and not to delay `fetch`. The runs fit that, but its source was not checked. The probe in `streams/fallback.ts` gives a socket 10 s, so it times out while `/v1/homes` answers.

**Control.** In Chromium all topics are `live` within 10 s, and no client falls back.

**Fix.** None has been tried.

**Test.** A marked one in `fallback.test.ts`. Its fake sockets are held back for 60 s. It judges only the false verdict, so a fix must also be tried in Firefox.
