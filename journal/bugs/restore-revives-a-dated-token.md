# Restoring every home revived a token that had an `iat`

**Found by** a model that was testing the fix for `restores-void-later-tokens`, on real processes. It was never released.

**Cause.** That fix gave a register with revocations of 0.6.0 the date of the upgrade, even if it had since lost later rows.

**Fix.** It was taken back, and [its bug](restores-void-later-tokens.md) has another fix.

**Test.** `UpgradedRevocationsTest.restoringEveryHomeRevivesNoTokenThatWasRevokedSince`. It was written afterwards, and not run on the faulty code.
