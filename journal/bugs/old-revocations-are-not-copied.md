# Revocations that 0.6.0 stored are not copied to other homes (open)

**Found by** a model. Its test was marked in 77db01d1.

**How it shows.** Revocations that 0.6.0 stored cannot be copied. In a region that keeps no home which still has them, such a token with no `iat` works again, and revocable tokens from before the upgrade are void.

**Why it is open.** They cannot be read back: see [the fix that found this](upgrade-claims-what-it-cannot-copy.md). The changelog's upgrade steps ask for them to be repeated.

**Test.** Marked, in `UpgradedRevocationsTest`.
