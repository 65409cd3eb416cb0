# A replica that restarts while its home has no majority refuses users that home

This is open.

**Found by** a model that was checking a record of clients' requests, on real processes. The replica is ready, and gives `not_ready` to each token with a `sub` until a majority is back. 0.6.0 does so too.

**Cause.** [The ages that outlast a restart](restart-in-a-cut-refuses-tokens.md) leave out the replica's own home. A copy of unknown age is served to no token that can be revoked.

**Tried and undone.** A replica kept its own home's age while that home was cut off, and dropped it once the home worked. That ended the refusal on real processes, but [let revoked tokens read](old-age-outlives-its-outage.md).

**Why no fix is safe.** A replica that comes back alone has the same disk, and hears the same silence, whether the others are dead or have stored a revocation behind a cut. Serving in the first case serves, in the second, a token that the rest of its region refuses.

**Tests.** `RevokingTest` has two marked ones, and two after them that keep the revoked token out.
