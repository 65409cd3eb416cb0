# A restored home fed a barred region if the config files admitted it

**Found by** a model that was testing [the fix for restored lists](restored-home-reopens-a-list.md), on real processes.

**How it showed.** A home that was restored from before a narrowing sent new events to the barred region with no order, though running replicas recalled the bar. That took a widening that was pending in the files, or backups that brought their old files back. 0.6.0 refuses the second case. With narrow files nothing leaked.

**Cause.** `KnownSettings.lists` obeyed a recalled bar only if the replica's own file agreed. That condition kept a drill's order from deleting a real region's copy.

**Fix.** There are two rules.

- Outside the home, a replica that has a recalled bar in force keeps it until a later order. That already held for a rebuilt log, and now holds for any.
- A drill's order can come only from a folder. So a recollection that has stayed in running processes since a log showed it is [first-hand](../../design/settings.md#a-log-that-is-restored-or-lost), and binds whatever the file says, if the log is [older than the order](sleeper-bars-a-returned-home.md).

**Not chosen.** Having every recalled bar stop the feed, and delete nothing. One drill's folder would then starve a real region.

**Tests.** Four in `LoggedSettingsTest`, from `itIsAlsoRecalledIfTheBackupsBringTheirOldFilesBack` on, and five mutants.

**Cost.** A line of the record grows by 11 bytes. Suppose that most of a home is started on the folders of a drill that had narrowed its list. The regions that this bars now need an order to be admitted again, even once the real folders are back.

**What is left.** If every replica that recalls the order has been down at once, nothing is first-hand. A barred region that is itself restored with an old file, beside a home with an old file, is then fed. That cannot be told from a drill's folder in a sound cluster. It is also fed if the restored log commits a longer time or a new region before that region has heard of the bar. The marked tests are `andIfEveryOtherReplicaHasRestartedToo` and `andIfTheRestoredLogHasSinceTakenALongerTime`.
