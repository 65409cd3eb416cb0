# A busy feed outruns its index

**Found by** a model testing feeds, with no fault. At 40,000 events a second on one board, the index leaked 3 MB a second, and half of a quiet project's history pages got 429. At 70,000, a fast reader of the feed never caught up.

**Cause.** A labelled event takes up to three postings, so one lane filled about 20 runs a second. The index looked after its files every 500 ms, deleted at most four each time, and dropped any run past the fifth that was waiting in memory. A replay that met a dropped run failed until it was rebuilt.

**Fix.** A lane with two full runs waiting gets a tick at once. Each run that is written also deletes one that has been trimmed.

**Test.** `RunsTest.noRunIsDroppedWhileTheDiskKeepsUp` and `filesAreDeletedAsFastAsTheyAreWritten`. Both failed before.

**Cost.** A replica that is catching up writes more of its runs as it goes, where it used to rebuild them afterwards.

**What is left.** Runs are still dropped if the index's thread gets no processor, and a feed takes more disk than the guide says.
