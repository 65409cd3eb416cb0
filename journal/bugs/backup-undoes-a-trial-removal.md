# One replica's backup undid a removal that was ordered during the upgrade

**Found by** a model that was testing the operator's guides on real processes. A dead region was removed so that the upgrade could finish, and one replica of three was then restored from an earlier backup. Its home held events for the removed region again, and every revocation got 424. If a new region had those addresses, the replica did not start.

**Cause.** Below level 3 an order changes only records. The log never listed the region, so it had no removal to tell of.

**Fix.** First settings need every voter's record, or an order. So a known record from before them counts each region that they lack as removed, once its own file lacks it too.

A record that was taken from peers also had no version, and may list a region that is only just being added. It now has a version of its own.

**Tests.** `LoggedSettingsTest.aBackupFromBeforeSuchARemovalCarriesItOutToo` and `aBorrowedRecordRemovesNoRegionThatTheLogHasYetToList`, each with a mutant.

**Cost.** None. A backup that is put back before the level has risen still needs the order again, as in 0.6.0.
