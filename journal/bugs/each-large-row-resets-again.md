# Each refused row reset its board again

**Found by** a model that gave the relay's token a `bytes_per_s`. 600 rows over it made 100 resets and 1.9 GB of WAL in a minute, and most still waited.

**Cause.** A reset dropped only the row that had been refused, and wrote the others again. Its SQL knew nothing of the token, of depth or of a proxy.

**Fix.** [The sieve](../bounded-resets.md) judges every row before the reset. 1,000 such rows now make one reset and 1 MB of WAL.

**Test.** `outbox-resets.test.ts`, with rows refused by size, depth, the token and a proxy. The last three failed without the fix.

**What is left.** A proxy does not state its limit. The relay drops every row at least as large as the one refused, so a smaller one that is also refused costs another reset. The marked test `proxy-refusals-reset-again` shows that.

**Cost.** A board's waiting rows are read once more.
