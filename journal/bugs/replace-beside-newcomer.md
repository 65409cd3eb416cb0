# Replacing one disk beside a newcomer changed the epoch

**Found by** a model testing the operator's tools. A region of two had a third replica that was level and did not vote yet. One voter's disk was replaced, and 24 of 24 young cursors were reset.

**Cause.** [The rule for a missed addition](stale-voters-keep-the-epoch.md) counts a suspect replica that is no voter. Only a join token ended suspicion, so a newcomer stayed suspect for ever.

**Fix.** A replica that is no voter stops being suspect once it has caught up with a commit that was made after its incarnation began. It then holds all that it can ever have acknowledged. One that was wiped beside a home with no leader never sees such a commit.

**Cost.** One more sync of a newcomer's hard state.

**Test.** `OtherHistoryTest.butANewcomerThatHasCaughtUpIsNoLostDisk`.
