# A gateway forgets the evidence of a rollback before the home has judged it

This bug is open.

**Found by** a model that was testing [the fix for a late gateway](late-gateway-is-no-witness.md) on real processes.

**How it shows.** A gateway delivers events, and is cut off. The home goes back to unmarked block snapshots from before them, and passes the gateway's position. The gateway first returns to a replica that is split from its region, and that replica then restarts. The epoch never ends, so cursors of the lost events are accepted and name other events. A viewer that stayed connected says `live`, and skips an event. The same happens if the gateway returns later than `retention`.

**Cause,** by reading. The replica moves the gateway to its own end of the lane at once, and keeps the gateway's former position only in memory, until it hears a leader. It also drops a position that has expired.

**Not built.** The gateway could keep its former position, and show it until a leader has judged it, as a client does with a seal.

**Test.** `FaintEvidenceTest.soDoesOneThatFirstReturnsToAReplicaWhichIsSplitOff`, which is marked.
