# A dictionary kept a full lane from freeing itself

**Found by** a model attacking the fix of [burst-stops-another-home-for-good](burst-stops-another-home-for-good.md). The last release freed no full disk at all.

**How it showed.** A burst beside many small events filled another region within half a minute. That region kept the expired events, and refused its own home's publishes, until its hold ended.

**Cause.** Entries yet to come may name a dictionary of the lane's last 20 s, so the log was not trimmed past it. The lane's clock stands still while there is no room, so those 20 s never passed.

**Fix.** A leader carries its dictionary again after 4 MiB, and a replica holds only the newest one for entries yet to come. So about 4 MiB of a lane stay while its dictionary is in use. A leader that has trained none carries a blank one in place of one that is still alive. No format changes. On real processes, a disk of 256 MiB took publishes again within 31 s of the burst; before, it still refused them after 151 s.

| Not chosen | |
|---|---|
| Only hold the newest dictionary | One may cover the whole burst |
| Drop the lane, and take a snapshot | The home holds its log from the same dictionary on, so the same bytes come back |
| Trim past it | Up to 17 s of unexpired events could not be read there |
| Keep it in a file of its own | That changes the disk format and the wire |

**Cost.** Up to 16 KiB more for each 4 MiB of a lane that has a dictionary, and one more read for a replay to cross.

**Left.** A dictionary that had lapsed was not replaced, which was [a bug of its own](dead-dictionary.md). A leader of 0.4.0 does not carry it again. A replica that restarts with no batch in its newest run holds the run before's oldest dictionary, as it did.

**Test.** `SmallDiskTest#aFullRegionErasesEventsThatShareADictionaryToo`, whose disks scale the 4 MiB as they do the reserve, and `BatchTest`.
