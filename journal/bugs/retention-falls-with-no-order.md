# A longer `retention`, or a first list, was undone with no order

**Found by** a model that was testing [the settings in the log](../settings-in-the-log.md) on real processes, before their release. It rolled out a longer time with the first lane's leader first, and then put the old file back. Events expired. A first list was lifted in the same way, and leaked to a region that the old file added.

**Cause.** There were two. The leader never asked a neighbour whose digest had come to equal its own, so it never saw a majority, and the change never reached the log. And each replica let the log override what it had in force.

**Fix.** A replica asks a neighbour after every change of its digest. The log now says which version its latest order replaced, and what is in force gives way to the log only on an order that the replica has yet to carry out.

**Tests.** `ConfigPollTest`, since the simulated rollout passed without the first fix too. And `LoggedSettingsTest.whatOneReplicaHasInForceAndNoLogHasTakesAnOrderToo`.

**Cost.** A longer time that only one replica was given takes an order to undo, as in 0.6.0.
