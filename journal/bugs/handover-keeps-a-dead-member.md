# Each handover kept a member who had gone listed longer

**Found by** a model that was checking a record of clients' requests on 21a2cff3. It did not try 0.6.0.

**How it showed.** With changes of leader, a dead member was listed for 75 s. In the control it was 30 s.

**Cause.** A stored roster says how long each member has left, and never said less than 15 s, to save writes. Each new leader inherited those 15 s. So with an election every 10 s the member never went.

**Fix.** The least is one step of 5 s, which ends while a new leader is still listening. A member who fades costs five writes in place of three.

**What remains.** The time left is rounded up to a step, so each election can add up to 5 s. That is within the 20 s that the manual allows after one.

**Test.** `RosterPromisesTest#aMemberWhoHasGoneIsUnlistedThoughTheLeaderChangesEveryTenSeconds`. Its elections fall just before each step, which is the worst case: the member is gone after the sixth.
