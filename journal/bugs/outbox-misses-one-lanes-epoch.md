# Idle boards lost their owner when one lane lost its history

**Found by** a model that was looking for rules which take one lane for the whole home. After one lane's log was deleted, 2 of 32 boards took a stranger's event, and the relay noticed nothing.

**Cause.** The relay knew only the epoch of its heartbeat's lane.

**Fix.** Every 5 s `LaneProbes` publishes to one topic in each lane, below the heartbeat's topic, and reads the epoch in each receipt. The relay claims again when any differs. It starts no generation, since Lantern itself resets that lane's pages. It stores nothing, since a relay that starts claims anyway.

**Not chosen.** Asking only for a marker's last number stores no event, but misses a lane that goes back to after the marker.

**Test.** The last in `outbox-claims.test.ts`.

**Cost.** Each relay sends each home 8 publishes every 5 s. They are duplicates but for once in 5 minutes. With a limited token they are rarer, and take at most 5% of it. A token that does not cover `HOME/_outbox/NAME/*` probes nothing.
