# Through a 0.3.0 peer, any token could skip numbers

**Found by** a model that read this journal for what it had accepted. [Tokens](../tokens.md) let every reset from such a peer skip, so that an outbox could work during an upgrade. Any publish token could then take a topic to 2^48 for good.

**Cause.** A missing flag counted as the `reset` grant.

**Fix.** It counts as no grant.

**Test.** `CodecTest.aResetFromAPeerThatPredatesTheGrantMayNotSkip`, which replaces the case that required the opposite. It was not run against real 0.3.0 processes.

**Cost.** During an upgrade straight from 0.3.0, a reset that skips gets 403 if it enters at an old process and meets a new leader. An outbox keeps the row and tries again. A leader of 0.3.0 still lets any token skip.

**Later.** Such peers are [refused](../feature-level.md) at their greeting. The flag is now required, and that test was deleted.
