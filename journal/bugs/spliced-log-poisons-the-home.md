# A spliced log served dead events, and then ended every replica

**Found by** a model testing restores and changes of epoch.

**How it showed.** A backup of an earlier epoch was copied over one replica's folder. That replica served the dead epoch's events as today's, led a lane, and numbered an event from its wrong heads. Every other replica of every region exited on applying the entry, at each start.

**Cause.** Segments were joined by position alone, entries were applied without a look at their chain, and a wrong number was a broken invariant.

**Fix.** Three checks.

1. Opening reads the entries on both sides of each join, the write-ahead log's too. At a break it keeps one chain (`Joins`). A backup over another history's folder thus opens as that backup. Stored runs are checked against the log as well.
2. A join with a missing or damaged side counts as a hole. If the repair does not fit, the lane is [stuck](../stuck-lanes.md).
3. An entry that does not follow the last one applied, or whose numbers do not, stops that lane and no more.

Chains in the `.map` files would save the reads, but need a new disk format, which would rule out going back a release. They would also miss a map that lies beside another history's file of its name.

**Test.** `SpliceTest`, `SplicedFolderTest`, `StoppedLaneTest`, and the mutant "A log's segments are one chain".

**Cost.** A start reads two entries for each segment, and one for each run. Applying compares one more number for each entry.
