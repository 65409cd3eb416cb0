# A tab that had left came back on the roster

**Found by** a model testing tokens and presence. A member's gateway was killed, and the member returned elsewhere and left. It was listed again, with its old state, for 31.7 s.

**Cause.** A roster was merged from each sender's copy of a tab, and a leave only removed one copy. A dead sender's copy showed again.

**Fix.** The leader has one entry for each tab, and a leave is a later version of it. [The design](../../design/presence.md#tabs) has the rules. Clients do not number their connections, so versions are ordered by age, and a connection that a leave has ended by mistake is listed again with its next input.

The first plan had each port drop an ended connection once a roster lacked it. But such a connection has no watch, so its port may never see that roster. The stored roster names those connections instead, for the next leader.

The simulator had compared rosters only 40 s after its faults. `RosterJudge` now holds each one to the guide's times.

**Tests.** `RosterPromisesTest.aTabThatLeavesIsUnlistedThoughItsFormerProcessHasJustDied`, and the tests of leaves in `TabVersionsTest`.

**Cost.** A leave counts against its project at the leader for 45 s, and against its user at the port until it is stored, which is about 2 s. If two open connections share an id and the later one leaves, the tab is unlisted for about 2 s.
