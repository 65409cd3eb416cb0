# Stalled readers could fill the disk, and stop all publishes

**Found by** a model, as what [spill-file-keeps-the-disk-full](spill-file-keeps-the-disk-full.md) left.

**How it showed.** 700 readers of one project stalled in large events, on a disk with 136 MiB free. Another project's publishes then got 429, "disks are full".

**Cause.** The scratch file grew until the disk was full, which is also when publishes stop.

**Fix.** The file only borrows its room. Its bytes count as free when the disk's level is judged. Every 100 ms it is told how large it may be without leaving less than a full disk has. It takes no frame past that, and drops frames when the logs have grown.

Stopping the file at a fixed level would not do. The logs would then fill the rest, while the file kept its room.

**Cost.** A frame that was already on disk can now be dropped. Its reader is closed when it reads on, and returns with its cursors. As before, that happens only if the disk would be full with the frame.

**Tests.** `spill-room.test.ts` on a real replica, and `SpillFileTest#itGivesBackTheRoomThatTheLogsNeedAndKeepsTheRest`.
