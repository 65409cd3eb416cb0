# A member who was catching up was taken off the roster

**Found by** a model testing slow viewers. Of ten members in a long replay, 6 to 9 were unlisted after 35 s.

**Cause.** A ping that met a full socket was dropped, and the silence was held against the member.

**Fix.** The ping waits, and goes out first when the socket takes bytes again.

**Tests.** `MembersTest.aMemberWhoIsCatchingUpIsAskedForASignOfLife`.

**Cost.** None.
