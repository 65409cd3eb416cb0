# A lowered limit ended a live topic of a tab on event streams

**Found by** a model that tested the fix for [a limit that never bound](lowered-topics-limit-never-binds.md). One tab had a token with a lower limit. Another, on its older token, opened one more topic. At the first tab's next renewal, one of its topics was refused.

**Cause.** That fix let a topic return among no more than the user could hold when it was taken. Another token can raise the total after that.

**Fix.** Each open stream with a limit keeps a peak: the most that any of its user's tokens has since let in by its own limit. Its topics may return among that many.

**Test.** `TokenInForceTest.aStreamKeepsItsTopicsThoughAnotherTokenHasSinceLetItsUserHoldMore`.

**Rejected, by reasoning.** The total when the stream closes includes topics that were only resumed, so a user could again swap a few at each reopening. The highest limit in force falls once the other tab renews too.

**Cost.** A map entry for each user with such a stream, and a pass over those streams at each subscribe. Not measured.

**Not covered.** A total that rises because a WebSocket with topics signs in as this user does not raise the peak.
