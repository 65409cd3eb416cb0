# A row over the relay's `bytes_per_s` stopped its board for good

**Found by** a model that was testing the outbox on real processes. 0.6.0 has it too.

**How it showed.** The board stayed `lagging`, and other boards were up to 11 s late.

**Cause.** Such a row always gets 429, which the relay took for a passing overload.

**Fix.** The relay reads that limit from its token, and treats the row like any other that is too large: it resets the board.

**Test.** In `outbox.test.ts`: "an edit that is over the relay's `bytes_per_s` becomes a reset".

**Cost.** That board's pages reload.

**A wrong first version** counted the spaces that PostgreSQL prints. A second tester had rows that fit turned into resets.

**Its test then failed CI,** though it passed alone. The test before it purges the outbox by hand, so this test's relay starts a generation, which reset the large row unread. The test now waits for a heartbeat and one stored edit first. Its assertion is unchanged.
