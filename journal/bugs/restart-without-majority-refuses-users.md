# A replica that restarted while its home had no majority refused users that home

This is partly open.

**Found by** a model that was checking a record of clients' requests, on real processes. The replica was ready, and gave `not_ready` to each token with a `sub` until a majority was back. 0.6.0 does so too.

**Cause.** [The ages that outlast a restart](restart-in-a-cut-refuses-tokens.md) left out the replica's own home. A copy of unknown age is served to no token that can be revoked.

**Fix.** A replica keeps its own home's age while that home is cut off, and drops it once the home works. So a restart in an outage serves what the earlier process served, with the same lag.

**Wrong guess.** Keeping that age at all times looked simpler. But it would bring back [a leak](admin-port-takes-revoked-token.md): a replica that was down during a revocation, and came back alone, would serve a token that the rest of its region refuses.

**Tests.** `RevokingTest.oneThatHadSeenTheMajorityGoServesItThroughEachRestart`, and the one after it, for the leak.

**Cost.** None on the path of events.

**What is left.** A replica that stopped while its home still worked, and comes back alone, refuses those tokens. It has the same disk and hears the same silence whether the others are dead, or have stored a revocation behind a cut. `aReplicaThatRestartsWhileItsHomeHasNoMajorityServesThatHome` is marked.
