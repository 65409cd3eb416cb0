# A lane that was handed to a new replica had two pullers

No subscriber got an event twice.

**Found by** `scripts/simulate` with `configs`, in 2 of 30 seeds from 8420001. Both fail in 0.7.0 too.

**Cause.** A new replica outranked a lane's puller, and said that it was ready. One neighbour still had the former config file, and so did not hear it. That neighbour saw the puller resign, and took the lane as well. [The earlier fix](newcomer-second-copies.md) covered only lanes that seemed free.

**Fix.** For its first 15 s, a replica that does not vote relieves no fit puller, unless it hears every neighbour.

**Cost.** If a neighbour is down, such a replica takes its share of the lanes 15 s after it starts.

**Left.** The race remains if the puller is unfit, or if the neighbour lacks the file for longer.

**Test.** `NewcomerPullTest.itRelievesNoPullerWhileOneNeighbourLacksTheFile`, and a mutant.
