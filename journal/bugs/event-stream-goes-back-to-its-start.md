# An event stream went back to its first cursor

**Found by** a model that was trying to break the fixes to revoking, on real processes. No release had it.

**How it showed.** A stream with a good token had topics of two homes, on a gateway of a cut-off region. That region's only replica came back on an older disk. The stream repeated events 2 to 4. With `last=1` it skipped 5 to 7, with no reset.

**Cause.** A stream asks again for a topic that is `not_ready`, from where the request began. That was right while only unanswered topics could be `not_ready`. [The fix for subscriptions that outlast a revocation](subscription-outlasts-its-revocation.md) made it possible for a topic that was being served. An earlier tester had warned of just that, among its leads.

**Fix.** Such a topic ends the stream, as any other refusal does, and the client resumes from its id.

**Test.** `EventStreamTest.aTopicThatStopsBeingServedEndsTheStreamAtItsCursorAndRepeatsNothing`.

**Cost.** The stream's other topics wait for it to reconnect, 0.5 to 5 s later.
