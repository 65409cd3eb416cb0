# A machine that runs apart acknowledges its own clients' publishes (open)

**Found by** a model reading [the fix for strays](restarted-stray-takes-publishes.md), and since shown in the simulator.

**With a config file that lists only itself,** on an empty folder, no fix is possible while no neighbour reaches it. Every input is that of a new cluster of one. On its region's folder it lacks a majority, and acknowledges nothing.

Once its neighbours call, a fix is possible, and has not been tried. The call alone proves nothing: a sound region of one gets the same from a newcomer that was started early, or a removed voter that still runs. The greeting would have to say that the caller's region has a working majority without the callee, which would then stop acknowledging. It would still acknowledge until the first call.

**Gateways** used to take such a machine for their region. [That is fixed](gateway-takes-lone-replica.md), so only clients that call it directly are affected.

**With today's file, before it meets a neighbour,** its log has one voter and its file has three. So has a region of one in the second step of growing, whose newcomers are not yet started, and in the last step of shrinking. Its folder does not tell them apart either: in both, a file of one was followed by a file of three.

**Considered.** Such a voter could wait until it has heard most of its file. That stops publishing in both of those steps, and a rollout that waits for the replica never gets to the step that would end it. Other regions cannot be asked instead: a home that is cut off must go on, and they already refuse such a replica.

**Test.** `StrayTest#itAcknowledgesNothingBeforeItHasMetANeighbour` and `#norWithAFileOfItsOwnOnceItsNeighboursHaveCalled`, marked as a known bug.
