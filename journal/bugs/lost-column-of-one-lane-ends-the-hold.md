# With one lane, a column that was split off ended the hold for its region

**Found by** a model that was testing large regions on real processes.

**How it showed.** Lisbon had one lane. Its 8 keepers in Sydney were split from the other 9 replicas for 45 s, with a `retention` of 10 s. Lisbon let the events expire, and a viewer on the majority was reset on all 24 topics, well within `max_hold`.

**Cause.** A home discounted the smaller side's reports only if a puller on the larger side reported on some lane of that home. That side kept none.

**Fix.** If some column of a region keeps no lane of the home, a report from a side that is no majority does not count. The region is then absent. The report's epoch still counts as evidence of a rollback.

**Test.** `HoldEvidenceTest.theSmallerSideOfASplitEndsNoneThoughItAloneKeepsTheHome`.

**Cost.** The home cannot tell a split from a majority that is down, so it then holds events for up to `max_hold` too. After that it no longer waits for the replicas that are left.

## It came back

The last run of its script on real processes reset the viewer on all 24 topics, in 2 of 2 runs on 21a2cff3. The control, with two lanes, passed. The script passes at the parent of bc673c61 and fails there, so [the fix for a region that has shrunk](shrunk-region-ends-the-hold.md) brought it back. That moved the rule from the home to the puller, which now reports position 1 from the smaller side.

**Cause.** The smaller side needs about 400 ms to notice a split, and meanwhile reports events that the majority lacks. `Receipts` confirmed a report once *any* report followed 2 s later. While that side's reports were ignored, none did. Now its reports of position 1 confirmed the earlier one, and those events expired.

The simulator's test published one event, on one seed, and no report caught that event in time. The same scene failed on 6 of 12 seeds.

**Fix.** A report drops every unconfirmed one that is above it. A puller that is behind now delays expiry slightly.

**Tests.** `ReceiptsTest`, and `HoldEvidenceTest`, which now publishes through the split.

## A puller that is slow to notice

That fix left a race: a puller that took over 2 s to notice the split would confirm its own report. A busy puller allows its neighbours 1 s more, and a resting neighbour may be silent for 2 s, so nothing bounded that time.

Each report now says how long ago most voters last spoke, by the times in their frames. A position is confirmed only once they have spoken 2 s after it was first reported. Its age still counts from that first report, so expiry is no later, unless `retention` is under about 4 s.

The race was never seen. Thirty simulated splits without this change reset nobody, with resting neighbours, and with pullers that stood still for 0.6 to 2.5 s. So only `ReceiptsTest` shows it.
