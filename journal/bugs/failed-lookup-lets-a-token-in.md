# A lookup that failed, or was out of date, let a revoked token in

**Found by** a model that was testing tokens, and one that was looking for more of the same mistake. In each case a gateway let the token read and publish in a home that was newer than its revocation.

| Case | The lookup in the older home |
|---|---|
| `crowded-gateway-serves-revoked-token` | It was refused, since 14,000 viewers' lookups filled the gateway |
| `narrowing-revives-revoked-token` | It was refused, since the replica had deleted its copy |
| `gateway-revives-revoked-token` | It was answered from a restored replica's old copy |

**Cause.** An older home vouched for every older token once it had been known at all. A failed lookup barred only that home's own topics, and an old answer barred nothing.

**Fix.** A home vouches for a token only if it has answered that token's lookups. An answer from a copy that has gone back does not count until the copy has caught up.

Reading found three more ways, which the same rules close:

- A gateway moves to a replica that lags, and looks the token up there.
- The older home was last heard before the newer one was restored, so its copy had not gone back, but lacked the revocation.
- A lookup that followed a gap in the notices was never awaited, so its refusal barred nothing. This one has no test of its own.

**Options.** Asking the older home to be current would be simpler. But a cut-off region would then refuse its own topics to every token with no `iat`, if another region had formed a second earlier.

**Tests.** `NewerHomesTest`.

**Cost.** In those cases good tokens that are older than the home get `not_ready` too. At first a plain cut was enough for that, since [lookups then filled a gateway](cut-off-gateway-refuses-viewers.md). A model that was testing this fix saw 3,480 of 14,000 viewers lose their own region's topic. The fix of that other bug ended it.
