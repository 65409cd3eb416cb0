# An event stream got no pings while one topic was not ready

**Found by** a model testing how viewers are served, with one home down. A client that follows the manual took the stream for dead every 35 s.

**Cause.** The stream asks for that topic again each second, and swallows each further refusal. Its session counted those as sent, so no ping was ever due. A WebSocket swallows some frames of its rooms in the same way.

**Fix.** A turn counts as a write only if the wire has bytes to show for it.

**Test.** `EventStreamTest.meanwhileAQuietStreamIsStillPinged`.

**Cost.** One more look at the wire in each turn. It was not timed.
