# A replica that returned after days called a retired gateway lost

**Found by** the model that fixed `status-misses-a-gateway-that-died-with-its-replica`, as a cost of that fix. A test on real processes showed it.

**How it showed.** `lantern status` named a gateway that had been stopped while its last replica was away.

**Cause.** A replica counts the gateways that it had as lost from its restart on. Its neighbours forget a stopped gateway after a day, so nothing contradicted it.

**Fix.** The replica forgets such a gateway a day after it last heard it. The time of the `gateways` file says when that was.

**Test.** `status-gateways.test.ts`.

**Set aside.** Dating the loss from that last word. After a power cut of over 15 minutes, it would hide a gateway that did not return with the others.

**Cost.** A replica with gateways touches that file once a minute. A file of 0.6.0 may be older than its last word, so a gateway that dies during that replica's upgrade can go unnamed. A gateway that is stopped while no replica runs still counts as lost, since nobody heard it stop.
