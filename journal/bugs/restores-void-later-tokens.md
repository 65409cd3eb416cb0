# Restoring a home voided tokens that were issued after the upgrade

**Found by** a model that was testing the operator's guides on real processes. 0.6.0 had stored one revocation. Long after the upgrade, that home was restored, and a backend's token got 401 wherever no older home was kept. No revocation had been lost.

**Cause.** A register with notices of 0.6.0 covers the tokens from the upgrade on. Only its whole mark held that date, and a new epoch has no such mark. So the restore counted as the upgrade. Since [those registers decide alone](upgrade-claims-what-it-cannot-copy.md), no other home's date helped.

**Tried and undone.** Every home recorded the date of the first copying under a name that outlasts its epochs, and such a register covered tokens from then on. A model that tested this showed that an only home, restored from marked backups, then revived a token that had been revoked since. The later date had also stood for the restore's own loss.

**Fix.** A whole mark says whether its date came from such a register. One that did counts beside those registers, so a restored home takes the upgrade's date back from any whole home. No date outlasts its epoch, so homes that are all restored still void older tokens.

**Tests.** `UpgradedRevocationsTest.restoringTheHomeThatHasThemVoidsNoLaterToken`, and `restoringEveryHomeRevivesNoTokenThatWasRevokedSince` beside it.

**Cost.** One bit of the mark.
