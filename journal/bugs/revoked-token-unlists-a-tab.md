# A revoked token could take its user's tab off a roster

**Found by** a model that tested the guards of both ports. It sent `auth` and `leave` in one packet, to a gateway that had to look the token up.

**Cause.** A session holds requests back until the token is judged, but a `leave` does not pass through it. Nor does a `join` at first, and the refusal of the token then said that the tab had left.

**Fix.** While the token is being judged, a `join` or `leave` waits with the socket's reads off. After that, a home that is not known to have kept the token refuses the join, and is told of no leave.

**Test.** `TokenInForceTest.aTokenThatMayBeRevokedTakesNoTabOffARoster`, and `aLeaveThatWaitedForItsTokenIsThenPassedOn`.

**Cost.** Requests behind such a join wait unread for the lookup. A leave is lost if its socket closes first, and the tab then times out.
