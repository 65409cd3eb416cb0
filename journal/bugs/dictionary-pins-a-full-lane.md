# A dictionary keeps a full lane from freeing itself

This bug is open.

**Found by** a model attacking the fix of [burst-stops-another-home-for-good](burst-stops-another-home-for-good.md). The last release freed no full disk at all.

**How it shows.** A burst beside many small events fills another region within half a minute. That region keeps the expired events, and refuses its own home's publishes, until its hold ends.

**Cause.** Entries yet to come may name a dictionary of the lane's last 20 s, so the log is not trimmed past it. The lane's clock stands still while there is no room, so those 20 s never pass.

**Not tried,** for lack of time. The dictionary cannot simply be dropped. It would have to be kept apart from the log, or fetched again.

**Test.** `SmallDiskTest#aFullRegionErasesEventsThatShareADictionaryToo`, marked as a known bug.
