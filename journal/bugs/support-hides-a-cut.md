# The Support page hid that its replica was cut off

**Found by** a model trying the operator's tools.

**How it showed.** On a replica that was cut off from a topic's home, the page said that nothing had been published, or gave an old event as the latest.

**Cause.** `/v1/topic` said nothing of the replica's lag.

**Fix.** It has `state` and `lag_ms`, which are read before the head. Unless the state is `live`, the page warns and speaks only of what this replica has. `lantern history` already did so. A list that stops before the head now says that too.

**Cost.** None.

**Test.** `support-doubts.test.ts`, in Chromium.
