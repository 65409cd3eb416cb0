# A relay stayed unready after a region was removed

**Found by** a model that tried faults which users of similar systems have reported.

**Cause.** The relay never forgot a home, and went on failing to send it heartbeats.

**Fix.** It drops a home that the cluster no longer lists, and whose heartbeats fail. Any rows of it are then reported as naming no home.

**Test.** `outbox-lag.test.ts`, its last case.

**Wrong guesses.** The list alone is not enough: while a region is being added, some replicas lack it.

**Cost.** None.
