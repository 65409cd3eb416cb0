# A restore revived a revoked token from `lantern token --jti`

**Found by** a model that was following other testers' leads. It revoked such a token, and restored the only home from an earlier backup. The token published again.

**Cause.** The command added `iat` only beside `sub`, and a restore voids older tokens by their `iat`.

**Fix.** It dates every token that can be revoked.

**Test.** `revoking.test.ts`, "the commands date a token that has only a jti".

**Cost.** Such a token is now void after a restore even if nobody revoked it, like one with a `sub`.
