# A replica that restarts while its home has no majority refuses users that home

This is open.

**Found by** a model that was checking a record of clients' requests, on real processes. The replica is ready, and gives `not_ready` to each token with a `sub` until a majority is back. 0.6.0 does so too.

**Cause, by reading.** [The ages that outlast a restart](restart-in-a-cut-refuses-tokens.md) leave out the replica's own home. A copy of unknown age is served to no token that can be revoked.

**Not tried.** `CopyAges` could keep that age too. A home's standing is also what clients and gateways go by, so that needs the simulator's whole range of faults first.

**Test.** `RevokingTest.aReplicaThatRestartsWhileItsHomeHasNoMajorityServesThatHome` is marked.
