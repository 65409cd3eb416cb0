# A revoked token with no `iat` worked again once every home had lost its history

**Found by** a model. Its test was marked in 589be11e.

**How it showed.** A revoked token with no `iat` worked again after every home, or the only one, was rebuilt or restored at once.

**Cause.** Nothing was left that named the token, and it had no date to be voided by. [The design's entry](../revoking.md) has the argument.

**Fix.** [Feature level 4 refuses such a token](../undated-tokens.md), and a new cluster takes none.

**Test.** `RevokingTest#anOnlyHomeThatIsRebuiltRevivesNoUndatedToken`, `UndatedTokensTest`, and `revoking.test.ts` on real processes.

**What is left.** A cluster that is still at level 3, or is restored whole from a backup of level 3, takes these tokens as 0.7.0 did.
