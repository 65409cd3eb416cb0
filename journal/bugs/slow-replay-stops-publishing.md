# One slow viewer got publishes refused

**Found by** a model attacking [the fix for slow replays](slow-replay-is-reset.md).

**How it showed.** On a small disk, one viewer that replayed slowly kept 150 s more of a lane, and 239 of 1,582 publishes were refused.

**Cause.** The hold for a replay gave way only when the disk had no room at all.

**Fix.** A hold for readers ends once the disk is half full. Starting none on a short disk was tried first, and 184 of 1,589 were still refused, since the trim came too late.

**Cost.** On such a disk a slow replay is reset, as it used to be. [Other programs' files](slow-replay-moved.md) no longer count.

**Test.** `ReplayTest#butOnAHalfFullDiskItKeepsNothing`.
