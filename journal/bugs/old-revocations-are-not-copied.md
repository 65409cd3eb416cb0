# Revocations that 0.6.0 stored are not copied to other homes

**Found by** a model. Its test was marked in 77db01d1.

**How it showed.** Revocations that 0.6.0 stored cannot be copied. In a region that keeps no home which still has them, such a token with no `iat` works again, and revocable tokens from before the upgrade are void.

**Cause.** They cannot be read back: see [the fix that found this](upgrade-claims-what-it-cannot-copy.md).

**Fix.** [Feature level 4 refuses a token with no `iat`](../undated-tokens.md), so none works again. The revocations are still not copied, and the tokens from before that upgrade are still void in such a region.

**Test.** `UpgradedRevocationsTest#oneThatIsNotRepeatedRevivesNoTokenAtLevelFour`.
