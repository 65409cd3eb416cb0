# A machine that runs apart acknowledges its own clients' publishes (open)

**Found by** a model reading [the fix for strays](restarted-stray-takes-publishes.md), and since shown in the simulator.

**With a config file that lists only itself,** on an empty folder, no fix is possible. Every input is that of a new cluster of one. On its region's folder it lacks a majority, and acknowledges nothing.

**With today's file, before it meets a neighbour,** its log has one voter and its file has three. So has a region of one in the second step of growing, whose newcomers are not yet started, and in the last step of shrinking.

**Considered.** Such a voter could wait until it has heard most of its file. That stops publishing in both of those steps, and a rollout that waits for the replica never gets to the step that would end it. Other regions cannot be asked instead: a home that is cut off must go on, and they already refuse such a replica.

**Test.** `StrayTest.itAcknowledgesNothingBeforeItHasMetANeighbour`, marked as a known bug.
