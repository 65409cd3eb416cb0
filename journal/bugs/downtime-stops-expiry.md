# Time for which a whole home is down does not count towards expiry

This bug is open.

**Found by** a model testing the core.

**How it shows.** All of a home's processes are down for longer than `retention`. Afterwards its events live for whatever part of `retention` they had left, so an old cursor gets its events and not a reset. Nothing is lost.

**Cause.** A lane's clock goes on from its last entry, since no process saw the time pass.

**Not built.** Each way to measure the gap can expire events early, which would lose what cannot be replaced.

| Option | |
|---|---|
| The wall clock | Machines that boot together may all take the same wrong time. One step forward would erase every event |
| The kernel's uptime, stored with the lane's time | It is sound only within one boot, so it misses the outages that are long. It needs a new field on disk |
| Another region's uptime | It is sound, since each entry says what all regions had by then. But the home writes its first entries before it hears any region, so the lane's clock would have to leap later. And it does nothing for a cluster of one region |

No fix is safe after a reboot. Take two homes whose disks are the same. One was off for an hour. The other was off for a second, and its clocks came back an hour ahead. Every replica reads the same files and the same clocks in both, so it does the same in both: either it keeps the first's events too long, or it erases the second's too soon. The first can be put right by waiting, and the second cannot.

Within one boot, the lesser of the wall clock's gap and the uptime's would do, unless both were wrong together, as in a cloned machine. That would pass the test and leave the outages that matter, so it was not built.

**A second reader,** also a model, agrees that this has no safe fix. The two homes above cannot be told apart from inside, and a cluster of one region has no other witness. With more regions, their uptime could shorten the delay. But it would let one machine's clock erase a whole home's events at once, and the bug would remain whenever all regions restart.

**Test.** `LateExpiryTest#anEventAgesWhileItsWholeHomeIsDown`, marked as a known bug.
