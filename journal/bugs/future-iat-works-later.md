# A token that is refused for its `iat` works later, though its user was revoked meanwhile

This is open.

**Found by** a model that was testing [the refusal of such tokens](future-iat-escapes-revocation.md), with an issuer whose clock was 15 s ahead.

**Why no fix exists.** Take a revocation at second 100, and a token whose `iat` is 110, first shown at 120. An issuer that is 15 s ahead made it at 95, and it must be void. An issuer with a right clock made the same bytes at 110, and the guide promises that it works. Lantern saw the same requests at the same times in both. Only the caller can tell them apart, by a `before` of 115, and 0.6.0's manual promises 400 for that.

| Rule | Fate |
|---|---|
| Take a `before` of up to a day ahead | Built and taken back. It broke that promise, and new homes missed what a leader of 0.6.0 stored |
| Cut such a `before` down to 5 s ahead | Not built. The call would say `stored` and spare the token |
| Add a margin to the default `before` | Not built. It covers no issuer that is further ahead, and locks out for that long each user whose grants were only narrowed |
| Remember each token that was refused as too early | Not built. It misses a token that is not shown early, or is then shown to another process. Storing it in the homes would let one slow clock of Lantern's void good tokens everywhere |

**Tests.** `RevocableTokensTest` has two marked ones.
