# An open subscription outlasted its revocation, with no bound

**Found by** the simulator, in `revoking` seed 6230022. A subscription got an event 18 s after its token was revoked. [The judge's rule was then eased](revoked-token-passes.md#what-is-left).

**Cause.** A gateway's position goes back with a restored replica, and its lag is then unknown. New requests were refused. But open subscriptions went on with the other columns' events, while the notice could not arrive.

**Fix.** Once nothing bounds a home's lag, revocable tokens' subscriptions to it end with `not_ready`. The judge holds every delivery against the revocations again.

**Test.** `RevokingTest.anOpenSubscriptionGetsNoEventsWhileOnlySomeLanesArriveAndTheLagIsUnknown`.

**Cost.** Good tokens' subscriptions end then too. They resume from their cursors once the home is heard.
