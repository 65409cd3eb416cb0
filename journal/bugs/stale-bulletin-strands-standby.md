# A standby was refused for a split that had long ended

**Found by** the simulator, in a sweep with columns.

**How it showed.** A puller's disk filled, and its standby never took over. The lane stood still in that region for good.

**Cause.** The standby had once been the puller on the small side of a split, and repeated its last bulletin in every poll. The home took that for today's side, and refused it, except in the moments after it had pruned old bulletins. A standby needs a source for 0.8 s before it relieves a puller.

**Fix.** A bulletin that is over 10 s old is no ground for refusing its sender.

**Cost.** None.

**Test.** `BulletinsTest`.
