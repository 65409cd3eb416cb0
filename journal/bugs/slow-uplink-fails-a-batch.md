# A slow uplink fails a batch that it could carry in time (open)

**Found by** a model that was testing the libraries with `tc`.

**How it showed.** At 64 kbit/s, none of 4 events of 60 kB was acknowledged, in each library.

**Cause.** A request that has timed out goes on filling the link, beside its smaller retries.

**Why it is open.** No fix has been tried. A publisher cannot tell a slow link from a silent replica without knowing how much of its request has left, and `fetch` does not say.

**Test.** In the TypeScript client's `publisher.test.ts`: "stores a batch that its uplink can carry in half the timeout", marked. One event of the four fails there.
