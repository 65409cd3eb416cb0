# A token that was shown early stayed refused

**Found by** a model that tested the guards of both ports. It had a `jti`, no `sub`, and an `iat` 8 s ahead.

**Cause.** Such a token counts as undated, and `Tokens` remembered that verdict.

**Fix.** That verdict is not remembered.

**Test.** `RevocableTokensTest.oneThatWasShownEarlyHasItsDateOnceThatHasCome`.

**Cost.** Until its `iat`, its signature is checked at each use.
