# Behind a proxy that refuses sockets, a reloaded page took 30 s to be live

**Found by** a model testing the clients in real browsers. 0.6.0 has it too.

**How it showed.** Six loads of a page in Firefox took 2, 6, 28, 22, 21 and 32 s to be `live`. In Chromium the last three took 12 to 14 s. The manual promises a few seconds.

**Cause.** By the timings, browsers hold new sockets back after failed ones, across loads. That was not traced inside a browser. A refusal then looks like silence, and the client waited for two timeouts and a check.

**Fix.** A client whose first socket has not opened in 3 s starts its check then. If a replica answers over HTTP, and no socket opens in 3 s more, it uses event streams until one does. It already did so after an outage. The same loads took 2, 7, 6, 6, 6 and 6 s in Firefox, and at most 6 s in Chromium.

**A first draft** gave that check one socket and 30 s. Two sockets to a frozen replica would then have passed for a block. The check now tries as many as it took before.

**Tests.** "a new page has its events in a few seconds" in `fallback.test.ts`. The next two guard against a wrong verdict.

**Cost.** A new client whose socket takes over 3 s to open makes two more requests, and dials again. Past 6 s it starts on streams, and reconnects once a socket is heard. A client that has ever connected behaves as before.
