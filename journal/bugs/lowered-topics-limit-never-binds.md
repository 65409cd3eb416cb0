# An old token's limit on topics could be kept for ever

**Found by** a model that tested the guards of both ports. A user whose limit had fallen from 20 to 2 opened 20 new topics one at a time, and could then hold them all.

**Cause.** `ResumableTopics` gave each topic that a stream left the user's highest recent count, whichever token had let it in.

**Fix.** A topic returns among no more than the user could hold when it was taken.

**Test.** `TokenInForceTest.aStreamKeepsItsTopicsPastALowerLimitButCannotSwapThemForOthers`.

**Wrong guesses.** Not dating the count anew is not enough: a user could then swap two topics at each reopening, until all were new.

**Cost.** 8 bytes for each topic of a stream.
