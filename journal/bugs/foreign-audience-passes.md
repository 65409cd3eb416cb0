# A token for another service is accepted

**Found by** a model reading the code against RFC 7519, 4.1.3. With no `auth.audience`, a token whose `aud` named another service passed if it had a `lantern` claim.

**Cause.** It was a choice: that claim was taken to say who the token is for. But an issuer may add the same claims to every token that it signs.

**Fix.** A token that has an `aud` is refused unless `auth.audience` is set and matches. The refusal names the setting.

**Test.** `AudienceTest`.

**Cost.** A cluster whose tokens have an `aud` must set `auth.audience` before it upgrades. The last release knows that setting.
