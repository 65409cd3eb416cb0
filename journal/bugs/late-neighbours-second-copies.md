# Neighbours that heard each other late both pulled a lane

It broke promise 4. No subscriber got an event twice.

**Found by** the simulator, once [its judge](second-copy-excuses.md) stopped counting a late neighbour as cut off: seed 103, and no other of 300.

**How it showed.** Four replicas of a region of five heard some neighbours 868 ms late. One entry was sent to two of them, half a second apart.

**Cause.** There is no vote for the duty. The puller resigned for a neighbour that had said it was ready, heard next that this one was behind, and took the lane back. The neighbour was fit again by then, heard that the lane was free, and took it too. A better rank waits 250 ms to become known, which is too short on such a path.

**Fix.** A replica that takes the duty calls each keeper that it hears over 100 ms late, and asks no other region until those have answered. The call follows its claim on one connection, and an answer follows all that the neighbour had said. So it has heard any rival's claim by then, and the old rule for two pullers applies. The wait for a neighbour's pieces now starts after the answers.

**Wrong guesses.** Lengthening the 250 ms by the slowest link's round trip and queue left a second copy in 2 of 8 seeds. Calling every keeper, late or not, also cured the test. But it made each takeover wait for neighbours that had just died, and added messages to every healthy one. That shifted the simulator's draws, and six scenarios then failed: some by a few milliseconds, and one because the scout for a stand-in can be a replica that is polled already. Not all were traced.

**Cost.** Two new messages. Beside a late neighbour, a takeover waits for a round trip to it, and for at most 3 s. The previous release does not answer, so a late replica of that release costs all 3 s. Past that, two may still pull.

**Test.** `LateNeighbourTest`. Random worlds no longer tolerate such copies.
