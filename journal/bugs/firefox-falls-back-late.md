# Behind a proxy that refuses sockets, a reloaded page took 30 s to be live

**Found by** a model testing the clients in real browsers. 0.6.0 has it too.

**How it showed.** Six loads of a page in Firefox took 2, 6, 28, 22, 21 and 32 s to be `live`. In Chromium the last three took 12 to 14 s. The manual promises a few seconds.

**Cause.** By the timings, browsers hold new sockets back after failed ones, across loads. That was not traced inside a browser. A refusal then looks like silence, and the client waited for two timeouts and a check.

**This is open. A fix was built, and taken back.** A client whose first socket has not opened in 3 s starts its check then. If a replica answers over HTTP, and no socket opens in 3 s more, it uses event streams until one does. It already did so after an outage. The same loads took 2, 7, 6, 6, 6 and 6 s in Firefox, and at most 6 s in Chromium.

**A first draft** gave that check one socket and 30 s. Two sockets to a frozen replica would then have passed for a block. The check now tries as many as it took before.

**Tests.** Marked: "a new page has its events in a few seconds" in `fallback.test.ts`. The next two guard against a wrong verdict.

**Why it was taken back.** A second tester made only the socket slow, by 6.5 to 9.5 s. The page was `live` on streams, and then dark for 7 to 10 s as it moved to a socket. The move also left the very address that had passed. A sound fix must keep the streams until the socket is open.
