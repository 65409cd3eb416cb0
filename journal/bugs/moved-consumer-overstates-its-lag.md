# A consumer that moves can overstate its lag by seconds

**Found by** `ColumnFaultTest.soDoThoseOfOneThatIsSlowToApply`, in a world that another change had redrawn. Just after a move, a replica reported 10 s of lag for a moment, though it was under 1 s behind. No event was late.

**Cause.** The consumer took each position's time from its source, in place of the one that it had. By reading, a keeper with no link notes its freshness only once a minute, so a newly dialled one may know only an old time for the position that a consumer brings.

**Fix.** Unless the lane restarts or goes back, the consumer keeps the later of the two times.

**Test.** That scenario failed without the fix and passes with it. It depends on the world that is drawn.

**Cost.** None.
