# After a failover, the guide's sink goes on reading the old primary

**Found by** a model trying to break the sink's other fixes, in 2 runs of 2. The old primary was left running, and the sink kept a board that had been deleted, with no error.

**Cause.** The guide gave the sink one connection for life, so it never saw the new generation.

**Fix.** The guide asks for a pool of one connection that lasts 10 s, and the steps of a failover name the sink. With only one, a reload never reads an older server than the generation did.

**Test.** The finder's scene, with such a pool. `change-log.test.ts` runs the sink on one, but plays no failover.
