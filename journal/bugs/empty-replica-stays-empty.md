# A restarted replica of 40 stays nearly empty (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** Behind a balancer that takes the emptier of two replicas, a restarted replica of 40 gets viewers only as they happen to reconnect.

**Why it is open.** No fix has been tried.

**Test.** Marked, in `EmptyReplicaTest`.
