# `/stopz` counted on a replica that had had SIGTERM

**Found by** a model testing the operator's tools.

**How it showed.** While one replica of three drained, another's `/stopz` gave 200. Stopped on that word, both were gone together, and a third of the run's publishes failed.

**Cause.** A leader counted every voter that stores, and one that drains does so until it exits.

**Fix.** A voter whose heartbeat says that it is starting or stopping makes no other one spare. A follower applies the same rule to the count that an older leader sends.

**Cost.** `/stopz` gives 409 until a restarted neighbour is ready, and not only until it stores.

**Test.** `SparingAVoterTest#besideADrainingReplicaBothOthersAreNeeded`.
