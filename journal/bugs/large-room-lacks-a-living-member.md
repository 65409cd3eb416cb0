# A large room did not count a living member

**Found by** a model testing the fixes to presence and limits, which had caused it. A late leave on a tab's old connection left a room of 61 counting 60 for 45 s.

**Cause.** The repair of such a leave began with a roster that lacked the member's name, and a count names nobody.

**Fix.** The port also looks for its connection in the handover's `ended`, and sees when the connection that it gave way to has gone. The first needs feature level 3.

**Test.** `TabVersionsTest.aLargeRoomCountsAConnectionThatOutlastsALeaveOfItsTab`.

**Cost.** None.
