# No alert one failure from an outage

**Found by** a model testing the operator's tools.

**How it showed.** With one voter of three cut off or on a hung disk, nothing paged.

**Cause.** The rule counted the processes that were scraped, not the voters that store.

**Fix.** `lantern_lanes_at_risk` gives the verdict that `/stopz` gives, for lanes that have a leader, and the rule reads it. A rule on `lantern_silent_neighbours` would have missed a hung disk.

**Cost.** Operators must load the new `alerts.yaml`.

**Test.** The last test of `operator-tools.test.ts`, on real replicas' metrics. It replaces one on made-up series, which could not have had the new one.
