# A replica on an empty folder applied a pending change

**Found by** a model testing real processes.

**How it showed.** The config file said `10s` by mistake, and every replica held that back for `lantern config apply`. One disk was then replaced. That replica came to lead lanes, and expired their events everywhere. A region that was dropped from the file by mistake fared the same: the replica held no events for it, so they expired while it was cut off.

**Cause.** Only the data folder records what is in force, so an empty one takes the file as it is.

**Fix.** Each replica tells its neighbours its `retention` and `max_hold`, and a leader goes by the longest in reach. The times travel with a lane's history, which comes before any vote. In acknowledgements they would be too late for a new leader's first entry.

Each replica names its regions in the same message. A leader treats one that only a neighbour lists as out of reach, until no neighbour in reach lists it or `max_hold` has passed. A count of regions would be shorter, but the log records each absence by name, so a name lets the hold pass from leader to leader.

**A third case, and the root.** Such a replica heard nothing from the region that its file lacked. It logged that region as absent from its own start, so `max_hold` ran out while the region was well, and a later cut got no hold at all. It also refused that region's topics, as did a restarted gateway. Telling neighbours one setting at a time had only mended symptoms.

So a process with no record now asks its region's replicas for theirs before it starts (`InForceQuestion`), and goes on as a restarted replica would. And a leader never calls a region absent that it could not hear anyway. Taking a record up later, while running, was not built: a second region changes a large region's count of columns, which needs a restart.

**What remains,** only if no replica answers within 3 s of the start. Release 0.5.0 never answers.

- The replica on the empty folder tells only its own times. If no replica with the longer ones is left in reach, and a majority is, the shorter ones apply.
- That replica remembers idempotency keys by its own `retention`.
- It serves no topics of a region that its file lacks, and the lanes that it leads are held until the order, or until disks run short.
- Simulated replicas share their times and regions only where a scenario asks, since more bytes would redraw every seed.

**Tests.** `InheritedConfigTest`, `LongestRetentionTest` and `PendingRemovalTest`. The last had a case that required the hold to end after `max_hold` with no order, which was the bug.
