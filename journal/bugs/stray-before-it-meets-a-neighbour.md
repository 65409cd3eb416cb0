# A machine that runs apart acknowledges its own clients' publishes

**Found by** a model reading [the fix for strays](restarted-stray-takes-publishes.md), and since shown in the simulator.

**With a config file that lists only itself,** on an empty folder, no fix is possible while no neighbour reaches it. Every input is that of a new cluster of one. On its region's folder it lacks a majority, and acknowledges nothing.

**Once its neighbours call, it stops.** The call alone proves nothing: a sound region of one gets the same from a newcomer that was started early, or a removed voter that still runs. So the first lane's leader makes a [roll call](../../design/consensus.md#rival-histories) of its own to each neighbour that it does not hear, and names its voters once they have committed an entry that was written during the call. A replica whose file lacks most of them is a stray until it stops. A flag in the greeting was the first design, but a leader that had been paused, and removed meanwhile, would have sent a stale one.

**Cost.** One more dial every 500 ms for each neighbour that is down. A replica now admits this one service from a caller that its file lacks, if the cluster's name and the certificate are right. A cluster with no name admits none, and keeps the bug. At first it did, if the two files agreed on the other addresses. But a cluster of one lists no other, and a model attacking this saw another cluster's call stop a sound one. Nothing is stored, so after each restart the machine acknowledges until the next call.

**Gateways** used to take such a machine for their region. [That is fixed](gateway-takes-lone-replica.md), so only clients that call it directly are affected.

**With today's file, before it meets a neighbour,** its log has one voter and its file has three. So has a region of one in the second step of growing, whose newcomers are not yet started, and in the last step of shrinking. Its folder does not tell them apart either: in both, a file of one was followed by a file of three.

**Considered.** Such a voter could wait until it has heard most of its file. That stops publishing in both of those steps, and a rollout that waits for the replica never gets to the step that would end it. Other regions cannot be asked instead: a home that is cut off must go on, and they already refuse such a replica.

**Fixed at the root, later.** All the above guesses at what the operator meant. Now [an empty region forms only on an order](../forming-on-an-order.md), so such a machine never has a log. It also no longer counts as its region's majority for other homes. An operator who orders the lone machine itself to form, out of its region's reach, still gets a region of one. That is [left to the user](../../docs/left-to-you.md#in-operations).

**Test.** `FormationTest#aMachineThatListsOnlyItselfAcknowledgesNothingBeforeItHasMetANeighbour` and the four after it, and `forming.test.ts`, which on 0.5.0 gets 200 from the lone machine. For the roll call, `StrayTest#withAFileOfItsOwnItStopsOnceItsNeighboursHaveCalled`.
