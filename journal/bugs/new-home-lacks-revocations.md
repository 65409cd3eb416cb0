# A new or restored home never got the earlier revocations

**Found by** a model that was looking for more of the same mistakes. It added a `write_only` home, and a revoked token with no `iat` read and published there. The same happened in any added home once the older ones were removed.

**Cause.** An epoch's date stood for "has every revocation". A newer home borrowed its region's copy of an older one, or voided tokens by date. With no such copy and no date, it had nothing to go by.

**Fix.** Each home keeps a register of its revocations, and [copies every other's](../../design/revoking.md#every-home-copies-every-register). It serves older tokens once it has.

| Option | Fate |
|---|---|
| List the revocations among a lane's heads | Tables hold only a digest of each name, and the name includes its home |
| Keep the rows as kept values | Those expire, and are limited to 128 MiB |
| A register in each lane, beside the key's head | Eight questions for each home, and a home cannot tell whether a head's notice was ever sent |
| A register by the notices' numbers | Chosen. One question serves both a home that copies and [a process that lags](missing-notice-holds-back-others.md) |

**Wrong guesses.** We hoped to delete the borrowing. It stays, since nothing else serves older tokens during an upgrade, or reaches what 0.6.0 stored. We also thought that a rebuilt home would know the feature level by the time that it formed. In the first simulated run it did not, went by the old rule, and voided good tokens. We made only `write_only` regions wait to hear the level, and `revoking` seed 2 then added a home in a cut, which served a revoked token with no `iat`. Now every new home waits.

**Tests.** `CopiedRevocationsTest`, `UpgradedRevocationsTest` and `NewerHomesTest`. The `revoking` seeds now remove the oldest home too, and excuse neither undated tokens nor `write_only` homes.

**Cost.** A revocation takes five heads in each home, where it took one. With auth on, each home asks each other a question every second, and each port follows one more topic for each lane. A restored home that reaches no other gives older tokens `not_ready`, undated ones too. So does a new cluster, until a replica of each region has started.

**What is left.**

- Revocations that 0.6.0 stored cannot be listed, so they stay in the homes that have them. Once none is left, tokens from before the upgrade are void by date, and an undated one works again. Repeating a revocation after the upgrade lists it. We weighed copying every head that ends in a reset, as an opaque digest. Each token would then need lookups under the name of every home that ever existed, for ever. It was not built.
- A home that is cut off from its start serves tokens that were issued after it formed, as any cut-off region does.
