# A detour failed if one replica on it was out of reach

**Found by** a model that recorded clients' requests under network faults.

**How it showed.** With Lisbon cut from Sydney, and one of Virginia's three replicas too, 37 of 64 topics arrived. The rest never did.

**Cause.** Outside the home only a lane's puller served other regions, and its neighbours named it whether or not the asker could hear it.

**Fix.** A puller that has not heard the named replica for 1.5 s asks its neighbours to [stand in](../../design/relay.md#a-replica-that-is-thin-or-out-of-reach). Moving the duty was not chosen: two regions may each reach a different replica, and then no puller suits both. Letting every keeper always serve would have changed every failover.

**Wrong guesses.** The 1.5 s first counted only while some neighbour was heard. With one neighbour dead, the search moves from replica to replica twice a second, and the count kept starting again.

**Cost.** A stand-in adds one hop inside its region. A puller's status carries its path, and a report one more byte while it asks. A replica of the previous release takes no part.

**Test.** `WayOutTest#aDetourWorksThoughOneReplicaOnItIsOutOfReach` and `#itOutlivesThePullerAndThenReturnsToIt`.
