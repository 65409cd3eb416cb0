# A gateway ignored an order while another change was pending

**Found by** a model that was checking a record of requests on real processes.

**How it showed.** After a cut in which a list was widened, it answered `wrong_region` for as long as another widening was pending.

**Cause.** It took all that its file would change, or none of it.

**Fix.** Each home joins or leaves the gateway's region by itself, once both the file and the replicas say so.

**Test.** `GatewayConfigTest.anOrderCountsWhileAnotherChangeIsPending`, and a mutant.

**Cost.** None. A removed region still leaves the gateway's config only once nothing else is pending.
