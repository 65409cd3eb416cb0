# An old machine displaces a new one's link (open)

**Found by** the simulator, in seed 1827 of `faults`, once old machines returned at random. `JAVA_OPTS=-DknownBugs=fail` shows it for as long as that seed draws the same world.

**How it shows.** Seven entries reached a region twice. The log had each once.

**Cause.** The old and the new `lisbon-1` both sent datagrams to one replica. A link takes a new session for a restart, and ignores the former one until the new one has been silent for 500 ms. So the new machine's entries were dropped as stragglers, and another source sent them again.

| Option | Outcome |
|---|---|
| Take no new session while the present one is heard | It would end this. It also delays every quick restart, which was not measured |
| Go back to a former session that outlives any straggler | It only shortens the gap, and lets a very late straggler undo a real restart |
| Count those datagrams as lost in the judge | Done for now. It is an excuse and no fix. It covers only what the new machine sends to that process within 500 ms of a datagram from an old one with its id. No world of 0.7.0 has such a machine |
