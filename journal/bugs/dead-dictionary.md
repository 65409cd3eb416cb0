# A dictionary that has lapsed keeps a full lane from freeing itself

This bug is open.

**Found by** a model testing the fix of [dictionary-pins-a-full-lane](dictionary-pins-a-full-lane.md). The last release freed no full disk at all.

**How it shows.** A lane has many small events and then few, so its dictionary lapses. Soon afterwards a burst of large events fills another region. That region hears that all has expired, but keeps the events and refuses its own home's publishes with 429. On real processes, with 120 s of retention, it was still full 210 s after the burst. It was well after about 130 s if the lane never had a dictionary, or if the small events went on.

**Cause,** from reading. `Packer.pack` carries a blank dictionary only in place of one that is alive, so nothing replaces one that has lapsed. `Runs.oldestNeededDictionary` asks whether the run's last clock is within 20 s, not the dictionary's. So it holds the newest dictionary, though no batch may name it, for the rest of that run (up to 60 s or 24 MiB) and 20 s more. If the disk fills in that time, the lane's clock stands still and the hold stays.

**Idea,** not tried. Keep the newest dictionary's own clock, and let it go once that is `LIFE_MILLIS` old. A burst that begins 17 to 20 s after the last carry would still need a blank one.

**Test.** `SmallDiskTest#andThoseThatFollowADictionaryWhichHasLapsed`, marked as a known bug. The disk is still full 640 s after the burst, with 240 s of retention. It failed with each of five lulls from 46 to 56 s, and passed with lulls of 0, 30 and 90 s, and with no dictionary.
