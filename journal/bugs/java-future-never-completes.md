# A callback that waited for a later future hung the Java publisher

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** The first event's callback joined the second's future. Both were stored, but that future never completed, and `close` hung.

**Cause.** One thread completed all of a reply's futures in turn, and ran their callbacks.

**Fix.** Each future completes on a thread of its own. `close` waits 10 s for callbacks, and no longer.

**Test.** `PublisherTest#aCallbackThatBlocksHoldsUpNeitherALaterFutureNorClose`.

**Cost.** A virtual thread for each event. Callbacks of one request no longer run in order; those of different requests never did.
