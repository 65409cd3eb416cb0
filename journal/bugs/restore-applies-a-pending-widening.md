**First fix, in 0.7.0.** There were two rules.

- Outside the home, a replica that has a recalled bar in force keeps it until a later order. That rule remains.
- A drill's order can come only from a folder. So a recollection that had stayed in running processes since a log showed it was "first-hand", and bound whatever the file said, if the log was [older than the order](sleeper-bars-a-returned-home.md).

That left two leaks. If every replica that recalled the order had been down at once, nothing was first-hand. And a restored log that committed a longer time or a new region was no longer older than the order.

**Fix.** [Any recalled bar binds a log that lacks its order](../../design/settings.md#a-log-that-is-restored-or-lost), until the next order. No replica can tell a restore from a drill, so it has to err one way. A leak cannot be taken back, and a copy can be made again.

**Not chosen.** Having a doubtful bar stop the feed, and delete nothing. The region would serve a copy that it may have been ordered to delete.

**Cost.** One folder of a drill that narrowed a list, or one replica that missed the removal of a home of the same name, makes a region drop its copy until `lantern config apply`. The home holds events for it meanwhile, with no `max_hold`, as it does while a removal is pending. So the region's own status now says why, where only the home's did.

**A surprise.** The test on real processes first found nothing pending. The likely cause was the order of the test before it, which counts for 6 s and lifts a bar that arrives meanwhile. The test now restarts every replica first.

**Tests.** In `LoggedSettingsTest`, `andIfEveryOtherReplicaHasRestartedToo` and `andIfTheRestoredLogHasSinceTakenALongerTime` show the leaks. `aDrillsOrderBarsThatRegionUntilTheNextOrder` shows the cost and its cure, as does `residency.test.ts`.

**What is left.** If no replica that recalls the bar is in reach, the restored cluster cannot know of it.
