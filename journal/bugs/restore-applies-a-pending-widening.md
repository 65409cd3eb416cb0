# A restored home feeds a barred region if the config files admit it

**Found by** a model that was testing [the fix for restored lists](restored-home-reopens-a-list.md), on real processes.

**How it showed.** A home that was restored from before a narrowing sent new events to the barred region with no order, though running replicas recalled the bar. That took a widening that was pending in the files, or backups that brought their old files back. 0.6.0 refuses the second case. With narrow files nothing leaked.

**Cause.** `KnownSettings.lists` obeys a recalled bar only if the replica's own file agrees.

**Test.** Marked: `LoggedSettingsTest.itIsAlsoRecalledIfTheBackupsBringTheirOldFilesBack`.

**Why it is open.** No fix has been tried. That condition is what keeps a drill's order from deleting a real region's copy. A recalled bar that only stopped the feed, and deleted nothing, might serve both.
