# A gateway stayed on a replica that was cut off from its majority

**Found by** a model testing the replicated core.

**How it showed.** With another region down, a gateway refused every publish to its own home, although two ready replicas were its spares.

**Cause.** The spares had restarted, and a home that was never heard counts as an hour of lag. That outweighed any lead on the live home.

**Fix.** A home that neither of two replicas hears has no part in comparing them, unless they hear none.

Another test then showed a neighbouring fault. When the source that died was also the lane's puller, the spare was just as late, so the move took 1 s in place of 450 ms. Silence is now excused only by the common lag from before it began.

**Test.** `GatewaySourcesTest#aHomeThatNobodyHearsDoesNotKeepItOnACutOffReplica`, and `SlicesTest#aGatewayHasASourceForEachColumnAndLosesOnlyOne`.

**Cost.** A gateway no longer moves to a replica only because that has more of an unheard home's events, while another home is heard.
