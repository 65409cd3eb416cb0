# Restoring a home voided tokens that were issued after the upgrade

**Found by** a model that was testing the operator's guides on real processes. 0.6.0 had stored one revocation. Long after the upgrade, that home was restored, and a backend's token got 401 wherever no older home was kept. No revocation had been lost.

**Cause.** A register with notices of 0.6.0 covers the tokens from the upgrade on. Only its whole mark held that date, and a new epoch has no such mark. So the restore counted as the upgrade. Since [those registers decide alone](upgrade-claims-what-it-cannot-copy.md), no other home's date helped.

**Fix.** Every home records the date of the first copying under a name that outlasts its epochs, and pages carry it. The earliest counts.

**Test.** `UpgradedRevocationsTest.restoringTheHomeThatHasThemVoidsNoLaterToken`, with a mutant.

**Cost.** One more hidden topic in each home, and one more number in a page.
