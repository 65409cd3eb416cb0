# A stream's cursor aged while the server retried its topic

**Found by** a model testing restores and epochs. Cursors of 15 s, with a `retention` of 20, were reset after their keepers had been out of reach for 12 s, though their events were still on disk.

**Cause.** The stream subscribed afresh at each try, so the cursor was judged as of the last.

**Fix.** Each try carries the time at which the stream opened.

**Test.** `EventStreamTest.aCursorDoesNotAgeWhileItsTopicIsNotReady`.

**Cost.** None. Events that have been erased meanwhile still give a reset.
