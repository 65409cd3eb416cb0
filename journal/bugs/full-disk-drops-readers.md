# A replica whose disk is full sends its readers away

This bug is open.

**Found by** the audit's `not-dropped` check, in its scene with full disks.

**How it shows.** The replica closes 500 viewers' connections a second, with 1013. They resume on a neighbour, and lose nothing.

**Cause.** [An earlier fix](nearly-full-replica-keeps-viewers.md) does this on purpose. A replica serves only what it has stored, so its viewers would get no new event while a neighbour has them all.

**Not built.**

| Option | Why not |
|---|---|
| Keep the readers | That is the earlier bug, and a worse one: acknowledged events do not reach subscribers in a region that can be reached |
| Serve new entries from memory | The replica could replay only the last moments, so it would still have to send slow readers away |
| Take the lanes from a neighbour, as a gateway does | This would be the real fix. But `ServedTopics` relies on a topic keeping its source for as long as the process runs. Moving live subscriptions there and back adds a place where an event could be skipped or repeated |

**Tried.** With the rule for full disks taken out, the marked test still failed: the replica falls behind its neighbours, and the rule for lag sends away 1,000 viewers a second. `CrowdedDiskTest#aReplicaWithNoRoomSendsItsViewersToANeighbourThatHasSome` failed too. It requires the opposite of the marked test in nearly the same scene, and rightly so while a full replica has no new events to give. So no change to when viewers are sent away is a fix. Only the last option above is.

Clients of [gateways](../../docs/guides/gateways.md) are not affected, since a gateway moves to another replica.

**Test.** `FullDiskReadersTest`, marked as a known bug.
