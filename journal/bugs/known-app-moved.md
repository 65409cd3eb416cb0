# Open pages miss that the application has left the relays behind (open)

**Found by** a model testing pages and the outbox.

**Cause.** The old database still works, so all that reaches an open page is consistent. It, the relay and Lantern see just what they would if nobody were editing. Only the application's backend knows.

**Tried, and undone.** A `live` page loaded its snapshot again every 5 to 10 minutes. On real processes that ended the wrong page after 302 s. But a model attacking it showed the price: while only the snapshot server failed, pages that had been right froze in `catching_up`. They cannot go on following meanwhile, since `load` shows its snapshot by itself, and one that fails may have shown half of it.

**What a fix needs.** A way for a page to ask the backend that changes nothing on the page. Today's programs give none.

**Test.** `outbox-known-bugs.test.ts`, marked as expected to fail.
