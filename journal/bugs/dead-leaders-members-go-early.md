# A dead leader's members were unlisted after 5 s

**Found by** a model checking a record of requests against the promises. When one replica of three was killed, its members vanished after 5 s from about half of their rooms, where the guide says 30.

**Cause.** They were only in the memory of their port and of the room's leader, which had died together. The new leader wrote those whom it had heard of.

**Fix.** A new leader [starts from the stored roster](../../design/presence.md#a-new-leader). Three simpler plans failed on paper:

- Ports could send the new leader their last roster. That is a copy from every port thread for every room, at each election.
- Each inherited member could get 30 s from the election. But one who went 25 s earlier would stay for 55, and a roster from minutes ago would bring back everyone in it. So a roster says which term wrote it, and how long each member has left.
- The stored roster alone is not enough, since a quiet room's expires. So it is stored again in time.

Before this fix, the simulator's new judge also found tabs that had left and were listed again after an election, through an earlier connection. The stored roster now names such connections.

A `retention` under 10 s needed [a fix of its own](short-retention-drops-members-early.md).

**Tests.** `RosterPromisesTest.theMembersOfALeaderThatDiesStayForThirtySeconds`, `TabVersionsTest`, and a rule of `RosterJudge`.

**Cost.** It needs feature level 3. A stored roster is about 55 bytes longer, and 3 more for each member. It is stored again every half of `retention`, and up to three more times for a member who is away for over 5 s. Clients are sent none of those. In its first 45 s, a leader reads one event for each room.
