# A large room is miscounted after an election

**Found by** a model testing presence under faults, in two ways. A 7 s cut across an election made a room of 60 count 90 for 23 s. And an election 24 s after a gateway died kept its members in the count for 54 s, where 40 are promised.

**Cause.** A new leader worked out once how many of the stored count it had not heard of, so a late sender was added on top. The stored count also gave everyone 30 s, however long their senders had been silent.

**Fix.** A sender's first word on the room lowers the unheard by its members, but for those who joined under the new leader. The handover says how many members have each length of stay. A leader of 0.8.0 reads the first number, which is the longest.

**Not chosen.** Storing only the shortest stay. The dead leader's own members would then be dropped early, though they are about to return.

**Wrong guesses.** The first fix counted the unheard again at each write, and a tester showed that it took visitors for them: 60 where 90 was right. The second test first passed without the fix, since a helper in it waited until the roster was right.

**Test.** `TabVersionsTest.aLargeRoomCountsThoseOnceWhoseSenderANewLeaderHearsLate` and `anElectionLengthensNoStayInALargeRoom`, and a mutant.

**Cost.** A large room is stored again every 5 s while one of its senders is silent. A room that falls to 50 just after an election names its members at once, and so drops the count of those who have yet to return. The judge showed that: it had given a small count with no names.

**What is left.** A sender with over 50 members names none, so the leader cannot know that some of them are lost already.
