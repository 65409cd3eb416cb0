# An ended event stream closes its connection unannounced (open)

**Found by** a test whose next request failed twice under load.

**How it showed.** A client that reuses the connection just after the stream's last chunk gets no answer.

**Cause.** A connection that has become a subscriber's never serves another request.

**Why it is open.** The response could say `connection: close`, but Node's `fetch` then takes a crash for a clean end. Handing the connection back to the HTTP side has not been tried.

**Test.** `ReusedConnectionTest.aConnectionOutlivesItsStreamUnlessItSaidOtherwise`, marked.
