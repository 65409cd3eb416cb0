# Neighbours that hear each other late both pull a lane

**Open.** It breaks promise 4. No subscriber gets an event twice.

**Found by** the simulator, once [its judge](second-copy-excuses.md) stopped counting a late neighbour as cut off: seed 103, and no other of 300.

**How it showed.** Four replicas of a region of five heard some neighbours 868 ms late. One entry was sent to two of them, half a second apart.

**Cause.** There is no vote for the duty. The puller resigned for a neighbour that had said it was ready, heard next that this one was behind, and took the lane back. The neighbour was fit again by then, heard that the lane was free, and took it too. A better rank waits 250 ms to become known, which is too short on such a path.

**Tried.** That wait was lengthened by the round trip and twice the queue of the slowest neighbour's link. In the scene of the test, at 600 ms, 2 of 8 seeds still brought a second copy, against 2 of 4 before. What remained was not traced. The change would also leave a lane without a puller for longer, so it was not kept. A cure probably needs each status to say which of the other's it has seen, which changes the peer format.

**Test.** `LateNeighbourTest`, marked. Random worlds count such copies and go on; every other scenario fails on them.
