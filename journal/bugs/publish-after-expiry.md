# A request that was held open could publish long after `exp`

**Found by** a model testing the client port. It sent a publish's headers, then a space every 30 s, and stored an event 90 s after its token had expired.

**Cause.** The token was checked only as the headers came, and a body that moves is never cut.

**Fix.** `exp` is checked again when the body is whole.

**Test.** `KeptBytesTest.aBodyThatEndsAfterItsTokenHasExpiredIsNotStored`.

**Cost.** One reading of the clock for each request. An upload that straddles `exp` gets 401, and is not stored.
