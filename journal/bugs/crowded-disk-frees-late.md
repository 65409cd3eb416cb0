# A disk that another program had crowded for long freed itself late

Part of this bug is open. It is what [reserve-lost-to-other-program](reserve-lost-to-other-program.md) left.

**Found by** a model writing a test for a line of the known issues.

**How it showed.** In the simulator, another program took every free byte for 8 minutes and then stopped. The home was still full 5 minutes later, and well after 12.

**Cause.** A trim needs a checkpoint, which needs room. The reserve was given up after 1, 3, 7, 15 minutes and so on, so the wait could be as long again as the crowding.

**Fix.** The same shares are given up, but a little every 10 s. Whatever is still free by then is matched with as much again, so the room doubles once the program has stopped. That takes at most half of what is left, since the program may only have paused.

On real processes, after 230 s of crowding, the home took publishes again in 22 s. Before, it took 255 s.

**No more is possible** while the program writes, since it takes whatever is freed. That includes the room of expired events, if a checkpoint gets a released block first, which now has more chances. Lantern then has nothing left to free, as happened in one real run of three. The longer it has written, the less is left: about 130 KiB after half an hour. A checkpoint that needs more than half of that still waits, or needs an operator.

**Cost.** After a pause in the writing, half as much of the reserve is left as before.

**Test.** `CrowdedDiskTest#aHomeIsSoonWellAfterAProgramHasWrittenForLong`, and `norDoesOneThatPausesGetAllOfIt`, which fails if no half is kept. `alsoIfTheProgramHasTakenTheRoomOfExpiredEvents` shows what is left, and is marked as the known bug.

## Disks that are filled twice

This part is fixed.

**Cause.** A home deletes no segment until the write-ahead log has recorded the trim. After a failed write, the log cut its spare file to nothing, and the other program took that room. So 5 MB of expired events waited for a frame that had nowhere to go.

**Fix.** Each file keeps up to 1 MiB of the room that it had. What a failed write has added is still given back, since a checkpoint may need it. The frame leaves out what is trimmed, so it shrinks until it fits.

Deleting the segments before the record was not built. A restart would then take them for lost files.

On six simulator seeds, the home was well within 60 s of the program's end. Before, two took 240 s, and four were still full then.

**Cost.** On a disk with no free byte, 2 MiB less can go to checkpoints and no-op entries, so those stop sooner.

**Test.** `CrowdedDiskTest#andTheHomeIsSoonWellAfterIt`.

## What stays open

In the marked test, every expired event has been deleted, and the other program's file holds that room for good. The disk is then really full. Only a Lantern that never gave room back could avoid this, since it cannot tell a program that has paused from one that has ended.
