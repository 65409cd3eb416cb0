# One slow viewer got publishes refused

**Found by** a model attacking [the fix for slow replays](slow-replay-is-reset.md).

**How it showed.** On a small disk, one viewer that replayed slowly kept 150 s more of a lane, and 239 of 1,582 publishes were refused.

**Cause.** The hold for a replay gave way only when the disk had no room at all.

**Fix.** A read of expired events starts no hold while the disk is short or full.

**Cost.** On such a disk a slow replay is reset, as it used to be.

**Test.** `ReplayTest#butOnAShortDiskItKeepsNothing`.
