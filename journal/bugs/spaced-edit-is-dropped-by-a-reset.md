# A reset dropped a waiting edit that was under the size limit

**Found by** a model that tested the outbox with a feed's reader. An array of 200 KB never reached the feed after a new column.

**Cause.** The size limit was written twice. The reset's SQL counted the spaces that `jsonb` prints, and Lantern does not.

**Fix.** SQL no longer judges a row's size. `Permits.fits` does, both before a row is sent and [before a reset](../bounded-resets.md). A relay now logs how many rows a reset stands for.

**Test.** `outbox-resets.test.ts`, "a reset keeps an edit that is over the limit only with its spaces".

**What is left.** A row of 1 MB or more is never read, however much of it is spaces. `jsonb` adds at most half, so only padded `json` can meet that.

**Cost.** None.
