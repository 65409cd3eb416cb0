# A dictionary keeps a full lane from freeing itself

This bug is open.

**Found by** a model attacking the fix of [burst-stops-another-home-for-good](burst-stops-another-home-for-good.md). The last release freed no full disk at all.

**How it shows.** A burst beside many small events fills another region within half a minute. That region keeps the expired events, and refuses its own home's publishes, until its hold ends.

**Cause.** Entries yet to come may name a dictionary of the lane's last 20 s, so the log is not trimmed past it. The lane's clock stands still while there is no room, so those 20 s never pass.

**Not built.** It takes a disk that holds under about 40 s of events, and it ends with `max_hold`.

| Option | |
|---|---|
| Hold only the newest dictionary | That is the one which is held in this case |
| Drop the lane, and take a snapshot | The home holds its log from the same dictionary on, so the same bytes come back |
| Trim past it | Up to 17 s of unexpired events could not be read there |
| Keep it in a file of its own | This would do. Replays, slices, restarts and snapshots for other regions all read dictionaries from the log, so it changes the disk format and the wire |

**Test.** `SmallDiskTest#aFullRegionErasesEventsThatShareADictionaryToo`, marked as a known bug.
