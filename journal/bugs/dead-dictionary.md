# A dictionary that had lapsed kept a full lane from freeing itself

**Found by** a model testing the fix of [dictionary-pins-a-full-lane](dictionary-pins-a-full-lane.md). The last release freed no full disk at all.

**How it showed.** A lane has many small events and then few, so its dictionary lapses. Soon afterwards a burst of large events fills another region. That region hears that all has expired, but keeps the events and refuses its own home's publishes with 429. On real processes, with 120 s of retention, it was still full 210 s after the burst. It was well after about 130 s if the lane never had a dictionary, or if the small events went on.

**Cause.** A replica holds the newest dictionary for the rest of its run (up to 60 s or 24 MiB) and 20 s more, by a clock that stands still once the disk is full. A leader replaced a dictionary after 4 MiB only while it was alive. A leader that had restarted did not know of one that its last batch did not name.

**Fix.** A leader carries a blank dictionary after 4 MiB, however old the last one is. A restart takes up the newest that was named. On real processes, the region was then well 132 s after the burst.

**Not chosen.** Replicas could let a dictionary go 20 s after it was carried. That leaves no margin for a batch that was packed just before a pause, whose events could then not be read. It would also still need the blank one.

**Cost.** A lane that has had a dictionary goes on carrying 16 bytes for each 4 MiB, and the batches of the next 17 s name them. Its expired events may therefore stay 80 s longer, as with any dictionary. A leader of 0.4.0 still pins the lane.

**Test.** `SmallDiskTest#andThoseThatFollowADictionaryWhichHasLapsed`, with and without a restart of the home.
