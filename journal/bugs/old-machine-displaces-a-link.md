# An old machine displaced a new one's link

**Found by** the simulator, in seed 1827 of `faults`, once old machines returned at random.

**How it showed.** Seven entries reached a region twice. The log had each once.

**Cause.** The old and the new `lisbon-1` both sent datagrams to one replica. A link took any new session for a restart, and ignored the former one until the new one had been silent for 500 ms. So the new machine's entries were dropped as stragglers, and another source sent them again.

**Fix.** The session that came up last keeps the link until it has been silent for 500 ms. An old machine that starts never comes up, since it is sent nothing. One that has run all along came up before the new one. Either can take a silent link, and loses it to the new machine's next datagram. The judge's excuse is gone.

| Other option | Why not |
|---|---|
| Any session keeps the link while it is heard | An old machine that spoke first after a silence would shut the new one out for as long as it polled |
| Go back to a former session whose datagram was sent after the new one's first, by its clock | What had queued meanwhile cannot be told from a straggler, so it would have to be held and replayed |
| Draw a new session, and believe whoever answers it | The new machine would take that for a restart |

**What it costs.** A process that is back within 500 ms of its last datagram waits out the rest of that time. No JVM starts so fast. After a jump of a clock, the link can be down for as much longer.

**Test.** Three cases in `WanLinkTest`, of which the two with an old machine fail on the former code. Seed 1827 passes with no excuse.
