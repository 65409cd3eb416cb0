# A token for another service is accepted

**Found by** a model reading the code against RFC 7519, 4.1.3. With no `auth.audience`, a token whose `aud` named another service passed if it had a `lantern` claim.

**Cause.** It was a choice: that claim was taken to say who the token is for. But an issuer may add the same claims to every token that it signs.

**Fix.** With no `auth.audience`, a token that has an `aud` must name `lantern` in it. The refusal names the setting.

**Wrong first.** Any `aud` was refused. A model testing that found that no token then worked on every replica while the setting was rolled out. One that has both names does, and the operator's commands sign theirs so.

**Test.** `AudienceTest`.

**Cost.** A cluster whose tokens have another `aud` must, before it upgrades, add `lantern` to it. Or it gives every token that `aud`, the relay's too, and then sets `auth.audience`.
