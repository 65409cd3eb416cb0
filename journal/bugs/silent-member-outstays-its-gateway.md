# A silent member stays too long if its gateway then dies

This bug is open only across a change of leader.

**Found by** the simulator, in seed 730022 of `presence`. It was not tried on real processes.

**How it shows.** A member's connection falls silent, and its gateway dies 8 to 10 s later. The member is still listed 40 s after it fell silent, which is the most that the guide allows.

**Cause,** from reading. A port reports a member as lost after 10 s of silence. If it dies before that, the room's leader keeps the member for 32 s from the port's last note. Together that is up to 42 s.

**A wrong guess.** The seed has a `retention` of 5 s, so [the fix for short ones](short-retention-drops-members-early.md) was suspected. It fails in the same way without that.

**Across an election.** Seed 4 of `presence` later kept a member for 41.3 s, though its gateway's last note came only 5.4 s into its silence. A stored roster rounds each member's time up to a step of 5 s, and a new leader inherits that. So the worst case was 47 s.

| Option | Outcome |
|---|---|
| Let the judge allow 47 s | The promise is 40. Not taken |
| Store the time at which a fading member goes | Exact, and it needs no steps at all. But it is a new format |
| Report a member as lost after 7 s | Taken. It ends the case with no election. A client has 2 s to answer its ping before that costs a note to the leader |
| Steps of 2 s for a member whose sender is quiet | Taken. It ends seed 4's case. A dead gateway's rooms are stored 12 times as its members fade, and not 5. That was not timed |

**What is left.** By the code, 7 s of silence, up to 1 s until the port looks, 32 s of lapse and 2 s of rounding. An election in the member's last seconds adds up to 6 s, since no less is ever stored.

**Tests.** In `TabVersionsTest`, `aSilentMemberGoesInTimeThoughItsGatewayDies` and the next pass. The one after them is marked.
