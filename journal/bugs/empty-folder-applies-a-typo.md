# A replica on an empty folder applied a pending change

**Found by** a model testing real processes.

**How it showed.** The config file said `10s` by mistake, and every replica held that back for `lantern config apply`. One disk was then replaced. That replica came to lead lanes, and expired their events everywhere. A region that was dropped from the file by mistake fared the same: the replica held no events for it, so they expired while it was cut off.

**Cause.** Only the data folder records what is in force, so an empty one takes the file as it is.

**Fix.** Each replica tells its neighbours its `retention` and `max_hold`, and a leader goes by the longest in reach. The times travel with a lane's history, which comes before any vote. In acknowledgements they would be too late for a new leader's first entry.

Each replica names its regions in the same message. A leader treats one that only a neighbour lists as out of reach, until no neighbour in reach lists it or `max_hold` has passed. A count of regions would be shorter, but the log records each absence by name, so a name lets the hold pass from leader to leader.

**What remains.**

- The replica on the empty folder tells only its own times. If no replica with the longer ones is left in reach, and a majority is, the shorter ones apply.
- That replica remembers idempotency keys by its own `retention`.
- It hears nothing from a region that its file lacks. So its lanes are held even while that region keeps up, and `max_hold` runs from its start. A cut that comes later gets only what is left of the hold.
- Simulated replicas share their times and regions only where a scenario asks, since more bytes would redraw every seed.

**Tests.** `LongestRetentionTest` and `PendingRemovalTest`.
