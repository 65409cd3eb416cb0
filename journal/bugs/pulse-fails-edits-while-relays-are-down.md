# A pulse inside a transaction rolled edits back while the relays were away

**Found by** a model that was testing the outbox on real processes.

**How it showed.** From 12 s after the relay stopped, 160 of 165 edits failed. With 0.6.0, none of 157 did.

**Cause.** [An earlier fix](pulse-pins-backend-to-old-primary.md) made `lantern_pulse()` fail then, so that a pool drops its connection. Another had just allowed the call inside a transaction.

**Fix.** Only the manual's own statement fails, and only as the first of its transaction.

**Test.** In `outbox-pulse.test.ts`: "a pulse fails no edit while the relays are away".

**Cost.** A pulse that is written or sent in another way gets no second guard. Its pool needs the lifetime that the manual asks for.

A second tester confirmed that cost for prepared statements, upper case and a semicolon. 0.6.0 had no such guard at all.
