# A token whose `iat` was ahead could not be revoked

**Found by** a model that was trying faults which users of similar systems have reported. An issuer's clock was 60 s ahead. Revoking its user gave `stored` and ended nothing, and the issuer's time as `before` got 400.

**Cause.** Any `iat` was believed, but `before` could be only 5 s ahead.

**Fix.** One limit serves both. A token with a `sub` is refused while its `iat` is over 5 s ahead, and the refusal says so. One with only a `jti` can be revoked whatever its date, so it is taken as undated.

**Options.** Taking every such token as undated would refuse nobody at first. But a user who had once been revoked could then never return, and nothing would point at the clock.

**Test.** `RevocableTokensTest`.

**Cost.** An issuer whose clock is over 5 s ahead must be corrected before the upgrade.

**What is left.** A refused token becomes good once Lantern's clock nears its `iat`, even if its user was revoked meanwhile. A model that was testing this fix showed that with an issuer 15 s ahead. By then the token has the bytes of one that was rightly issued after the revocation, which must work. Only a `before` that may be further ahead could reach it, and the API refuses that. `RevocableTokensTest` has a marked test.

**Tried and undone.** A `before` of up to a day ahead reached such tokens. It was taken back, since the manual promises 400 past 5 s, and a tester showed that a leader of 0.6.0 stored it in a form that new homes missed.
