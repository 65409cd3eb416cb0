# A follower that fell behind for room cannot catch up once it is needed

This bug is open.

**Found by** a model attacking the fix of [filled-follower-never-trims](filled-follower-never-trims.md). The last release has it too.

**How it shows.** A burst fills one smaller disk of three, and another replica dies before the burst has expired. Nothing expires, and every publish is refused, until the dead one is back with its data or the small disk has more room. Starting the dead one on an empty folder does not help, since joining needs a commit.

**Cause.** The follower cannot store what it lacks, so nothing commits. Only a commit makes events expire.

**Tried.** A follower that is needed first took whatever its leader sent. That spent its last room, and it could then not even vote.

**Not built.**

| Option | |
|---|---|
| A snapshot at the leader's newest entry | The follower would vouch for unexpired events that it does not hold, so one disk would have the only copy |
| The leader expires events by its own clock, with no commit | The next leader may not know of it, and would offer events that others have trimmed. It needs a design of its own |

**Test.** `SmallDiskTest#aHomeThatNeedsAFollowerWhichFellBehindForRoomPublishesAgain`, marked as a known bug.
