# In Python and Go, a feed's accepted replay ended in a reset

**Found by** a model testing faults that users of similar systems have reported.

**How it showed.** A reader with a client of its own took 200 events a second from a cursor that was 12 s old, with 20 s of `retention`. It got about half of 4,000 events, and then a reset.

**Cause.** A part whose buffer stayed full was unsubscribed, for the sake of the socket's other topics. Those were the feed's own parts. The replica judged its cursor afresh when it returned.

**Fix.** A topic is left only for the sake of another loop. A slow feed stops the socket's reading, as a lone topic does.

**Tests.** `test_a_slow_feed_keeps_the_replay_that_was_accepted`, and its like in `session_test.go`.

A feed that shares its client with another reader [needed a second fix](parked-replay-is-reset.md).
