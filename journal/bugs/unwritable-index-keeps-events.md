# Expired events stay while `index/` cannot be written

This bug is open.

**Found by** a model reading the manual for what it admits.

**How it shows.** The replica warns once for each lane, and goes on serving. It trims nothing until the folder can be written again, and then catches up by itself.

**Cause.** Each topic's last number is in the log until a checkpoint has it, and numbers may never be given out twice.

**Not built.** The replica could drop the lane and fetch it again, but a snapshot's numbers need the same folder. Trimming with no checkpoint would lose them at the next restart, and in a home whose replicas share the fault, for good.

The `index/` of a region that has left the config file is another matter. It holds digests of topics' names, numbers, positions and checksums, and no event's bytes.

Creating a missing folder again would pass the marked test, which deletes the folder. It would do nothing for one that refuses writes. A second place for checkpoints would be a new disk format, and would fail with the first whenever the whole disk does. Neither was built.

**Tried.** A lane trimmed its expired entries with no checkpoint while its index could not be written. The events went, but after a restart the topic had no last number. Doing that only for other homes' lanes would lose nothing for good, but a replica that restarted during a cut could then not serve that home at all. It was taken back.

**Test.** `RecoveryTest#norShouldItKeepExpiredEvents`, marked as a known bug. Its first version failed with a sound folder too, since a log keeps its newest expired entry. It now has a control, and also requires the numbers to outlive a restart.
