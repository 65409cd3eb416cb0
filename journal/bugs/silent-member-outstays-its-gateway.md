# A silent member stays too long if its gateway then dies

This bug is open.

**Found by** the simulator, in seed 730022 of `presence`. It was not tried on real processes.

**How it shows.** A member's connection falls silent, and its gateway dies 8 to 10 s later. The member is still listed 40 s after it fell silent, which is the most that the guide allows.

**Cause,** from reading. A port reports a member as lost after 10 s of silence. If it dies before that, the room's leader keeps the member for 32 s from the port's last note. Together that is up to 42 s.

**A wrong guess.** The seed has a `retention` of 5 s, so [the fix for short ones](short-retention-drops-members-early.md) was suspected. It fails in the same way without that.

**Not tried.** A port could report a member as lost after 7 s. A client would then have only 2 s to answer its ping before that costs a note to the leader.

**Test.** `TabVersionsTest#aSilentMemberGoesInTimeThoughItsGatewayDies`, marked as a known bug.
