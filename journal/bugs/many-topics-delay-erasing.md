# With millions of topics in a lane, expired events stayed on disk for over 5 minutes

**Found by** a model testing the core.

**How it showed.** With 4.2 million topics in one lane and a `retention` of 5 s, an event was still in its segment 323 s after it had expired.

**Cause.** The log is trimmed only as far as the last checkpoint. The rest between checkpoints was 1 s for every 10,000 topics in memory, with no limit.

**Fix.** A checkpoint that trimming waits for rests for a minute at most.

**Cost.** A lane with over 550,000 topics in memory writes them, at about 24 bytes each, once in each `retention` or each minute, whichever is longer.

**Test.** `CrowdedLaneTest`.
