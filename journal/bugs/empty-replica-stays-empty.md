# A restarted replica of 40 stays nearly empty (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** Behind a balancer that takes the emptier of two replicas, a restarted replica of 40 gets viewers only as they happen to reconnect.

**Why it is open.** Such a balancer sends one viewer in 20 to the empty replica, so passing the test takes 100,000 moves. `EveningTest` allows 2,500 in the same scene, [by choice](../the-price-of-a-move.md). A balancer that always takes the emptiest would send a whole storm to a replica that is [turning it away](../turning-a-crowd-away.md).

**Test.** Marked, in `EmptyReplicaTest`.
