# A load within a token's limit did not recover from one burst

**Found by** a model that was testing the libraries on a real replica.

**How it showed.** With `events_per_s: 100`, a steady 70 a second got 300 more at once. After 95 s, all four libraries' median wait was still 6 to 11 s, and up to 244 events had failed.

**Cause.** Each of four workers sent a whole second's worth, which a replica takes only from a user who is not ahead at all. So each success was followed by refusals, a pause and a growing back-off, while the limit went unused.

**Fix.** For a minute after a refusal, a publisher spaces that home's requests by the token's limits. It does not where it has met several servers, [since each counts for itself](balancer-stays-paced.md). Bytes are counted as the replica counts them: the data alone, less whitespace between its tokens.

**Test.** In `publisher.test.ts`, "a load within its token's limit is soon prompt again after a burst". At 70% of the limit it passed without the fix, so it offers 80%. All four libraries play "after a refusal, requests keep to the pace of their token's limit".

**Cost.** A backlog drains at 95% of the limit.

**What remains.** Behind a balancer, and for an hour after its replica has restarted, a publisher is not paced, so the bug is still there. A marked twin of the first test shows that. Several homes or publishers that share a `sub` and a replica each pace themselves by the whole limit, so they are still refused.
