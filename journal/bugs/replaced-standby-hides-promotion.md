# A second standby hid a promotion

**Found by** a model attacking the outbox's fixes.

**How it showed.** Standby B was pointed at the primary as standby A was promoted. The application moved to A and the relay stayed. A page was `live` and wrong for all of the 110 s that it was watched.

**Cause.** `Standbys` counted streams, so one that joined cancelled one that left.

**Fix.** It keeps the time at which each stream left. Only a stream on the same replication slot ends that doubt. Names cannot serve: standbys share `walreceiver` or their `cluster_name` by default. The relay's role cannot see addresses.

**Tests.** `StandbysTest`. Its case of a restart that reloads nothing had the same inputs as this bug, so it now gives the standby a slot.

**Cost.** A standby with no slot that restarts or reconnects starts up to six generations in the next hour, if edits pause for 10 s.

**What is left.** A standby that takes over the promoted one's slot still hides it.
