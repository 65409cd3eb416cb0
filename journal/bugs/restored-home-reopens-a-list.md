# A region that was restored with its home got that home's events again

**Found by** a model that was testing [settings in the log](../settings-in-the-log.md). A home and a region that it had barred were both restored from before that order. The region got new events, though every file barred it and a third region had carried the order out. 0.6.0 did not have this.

**Cause.** Only the log said that there had been an order. The third region's record had the narrower list, but nothing showed that it was the later one.

**Fix.** A log's settings say when they were last ordered. Each record [recalls that time, and whom the log barred](../../design/settings.md#a-log-that-is-restored-or-lost). A replica carries out a recalled order that the log lacks, as far as its own file agrees.

**Not chosen.** Comparing the logs' versions. A restored home commits a longer `retention` by itself, and would then look the later of the two.

**Tests.** Three in `LoggedSettingsTest`, from `aRegionThatIsRestoredWithItsHomeStaysBarredWhileAnotherRecallsTheOrder` on, and five mutants.

**Cost.** A configuration entry grows by up to 6 bytes, and a record by a line for each home.

A drill's folder looks just like one that outlived a restore. Suppose that a narrowing is pending in the real cluster, a drill orders it, and a real replica is then started on the drill's folder. The region that the real file bars then deletes its copy early. The home loses nothing. 0.6.0 did so whatever the file said.
