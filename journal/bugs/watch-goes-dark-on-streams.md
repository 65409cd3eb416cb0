# Where WebSockets are blocked, subscribing to a watched topic silenced the watch

**Found by** a model that was testing the clients in Firefox and Chromium. 0.6.0 has it too.

**How it showed.** The watch got no value for 31 s, or 7 s if sockets were refused at once.

**Cause.** It moves to a second connection, which had to find out again that WebSockets are blocked.

**Fix.** The second starts with the first one's verdict, and then checks for itself.

**Test.** The last in `fallback.test.ts`.

**Cost.** None.

**What remains.** If the network changes after the second has opened, each finds out by itself.
