# After an outage, Firefox pages come back late, and take WebSockets for blocked

**Found by** a model that was testing the clients and the outbox on real processes.

**Steps.** In Firefox 153 ESR, open ten clients that each subscribe and join a room. Give each one address, on a loopback host of its own. Have the addresses refuse connections for 4 minutes, and then serve again.

**How it showed.** Topics took up to 45 s to be `live`, and rosters up to 78 s. In two runs, 6 and 5 clients moved to event streams, and reported "presence needs WebSockets, which are blocked".

**Cause.** Firefox seems to delay each WebSocket to a host that has been failing, by up to 60 s, and not to delay `fetch`. The runs fit that, but its source was not checked. The probe in `streams/fallback.ts` gives a socket 10 s, so it times out while `/v1/homes` answers.

**Control.** In Chromium all topics are `live` within 10 s, and no client falls back.

**Fix.** After an outage, the check keeps its socket for 70 s. Topics move to event streams after 3 s of that, and return the moment that the socket answers. Nothing is called blocked until it has failed.

**Test.** One in `fallback.test.ts`, whose fake sockets are held back for 60 s. In Firefox, none of 10 clients was told that sockets are blocked, and topics were `live` in 5 to 11 s. A first try waited 10 s, and they took up to 25 s.

**What is left.** Presence needs a socket, so rosters still wait for Firefox: 12 to 49 s in that run. Dialling only after a fetch has succeeded would keep Firefox's delay short. But a page whose policy allows only `wss:` would then never return.
