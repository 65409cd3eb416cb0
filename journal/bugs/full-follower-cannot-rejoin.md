# A follower that fell behind for room could not catch up once it was needed

**Found by** a model attacking the fix of [filled-follower-never-trims](filled-follower-never-trims.md).

**How it showed.** A burst filled one smaller disk of three, and another replica died before the burst had expired. Nothing expired, and every publish was refused, until the dead one was back with its data or the small disk had more room. Starting the dead one on an empty folder did not help, since joining needs a commit.

**Cause.** The follower could not store what it lacked, so nothing committed. Only a commit made events expire.

**Fix.** A leader that has committed nothing for 5 s works out how far its next entry would say that the lane has expired. It uses only the log's record of what had reached every region, and the lane's clock, as every entry does. It tells that where replicas already tell their expiry, and only one with no room listens. That one erases what has expired, copies more, and so passes through a backlog larger than its disk. The leader trims nothing until the expiry has committed.

| Not chosen | Why |
|---|---|
| A follower that is needed takes whatever its leader sends | Tried. That spent its last room, and it could then not even vote |
| A snapshot at the leader's newest entry | The follower would vouch for unexpired events that it does not hold, so one disk would have the only copy |
| A later leader commits the expiry that it has heard | One wrong word would then erase events everywhere, and not on one full disk |

**Cost.** Publishing still waits until enough has expired, which is up to `retention` and half a minute for each diskful. If the leader restarts meanwhile, its clock starts again from the last entry, so the full replica may call events `expired` that its neighbours still serve. They are older than `retention`.

**Test.** `SmallDiskTest#aHomeThatNeedsAFollowerWhichFellBehindForRoomPublishesAgain`, and the test after it.
