# A foreign publish left a board's pages wrong

**Found by** a model testing pages and the outbox.

**How it showed.** After one ordinary publish to a board's topic, its pages were `live` and wrong until its next edit.

**Cause.** A page cannot tell an event that the database wrote from one that it did not, and the relay met a topic's number only when it had a row for it.

**Fix.** [A sweep](../outbox-last-resorts.md) compares every board with its topic, and resets one that is behind.

**Test.** "a page loses an event that something else published" in `outbox-strangers.test.ts`.

**Cost.** Each relay makes up to 1,000 refused publishes a second for each home. Two databases that hold the same board [each reset it once](sweeps-reset-each-other.md).

**What is left.** The page is wrong until the sweep comes round: 5 s, and 1 s for each 1,000 boards. The sweep knows only the boards that exist.
