# Three failed reads at a start cut a sound segment to 4 bytes

**Found by** a model following up earlier testers' leads.

**How it showed.** After three `EIO`s on one lane's segments, a home had deleted its newest segment and truncated the one before. It never became ready again.

**Cause.** `SegmentScan` read a file that failed as an empty one, so that a bad sector would not refuse a folder, and then cut the log back on the word of that scan.

**Fix and cost** are those of [passing-error-drops-the-lane](passing-error-drops-the-lane.md): a failed read of a segment or an offset index refuses the start.

**Test.** `ReadErrorTest#whicheverReadOfAStartFailsFirst` and `#atAStartCostNoFile`.
