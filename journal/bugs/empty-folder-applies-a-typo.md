# A replica on an empty folder applied a pending `retention`

**Found by** a model testing real processes.

**How it showed.** The config file said `10s` by mistake, and every replica held that back for `lantern config apply`. One disk was then replaced. That replica came to lead lanes, and expired their events everywhere.

**Cause.** Only the data folder records what is in force, so an empty one takes the file as it is.

**Fix.** Each replica tells its neighbours its `retention` and `max_hold`, and a leader goes by the longest in reach. The times travel with a lane's history, which comes before any vote. In acknowledgements they would be too late for a new leader's first entry.

**What remains.**

- The replica on the empty folder tells only its own times. If no replica with the longer ones is left in reach, and a majority is, the shorter ones apply.
- That replica remembers idempotency keys by its own `retention`, and holds no events for a region whose removal is pending.
- Simulated replicas share their times only where a scenario asks, since more bytes would redraw every seed.

**Test.** `LongestRetentionTest`.
