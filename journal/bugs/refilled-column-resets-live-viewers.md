# A quiet lane expired while a busy one was refilled

**Found by** a model testing cursors and retention.

**How it showed.** A column returned empty, and one of its lanes took 80 s to fetch. A gateway's live viewer was then reset on the boards of a quiet lane.

**Cause.** Holds end lane by lane, but a taker uses a keeper only once it serves every lane of a share. The quiet lane counted as received while nobody could take it.

**Fix.** A puller reports a lane as received only while it serves that lane's whole share, or, with one column, while some replica of the region is ready. Taking lanes singly would have delivered the quiet lane sooner, but needs a source for each lane.

**Test.** `GatewaySourcesTest#aQuietLaneIsHeldWhileABusyOneIsRefilled`, which restarts the keepers in mid-refill to stage the race, and `#soIsEveryLaneWhileNoReplicaOfASmallRegionIsReady`. The first stopped needing the rule once [a restart in a refill](unfinished-refill-never-ready.md) and the relay had been mended. `#andWhileItsKeepersWaitForARepairOfAnotherLane` does need it for a column. Each of the two cases has a mutant.

**Cost.** Homes keep more on disk while a column is refilled or a whole region is unready, for up to `max_hold`.
