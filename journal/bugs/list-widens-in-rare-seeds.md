**Cause.** [The judges](../judging-settings.md). All three seeds now play to the end, and no region gets an event that was committed after its bar.

- In 960080, a restored replica borrowed a neighbour's list 1.3 s after the log had narrowed it.
- In 960147, a replica took the wider list that both the log and its file had, and read a narrower file in the same review.
- In 960186, a lost record borrowed the ordered list of a home that had no log yet.

**Test.** `LoggedSettingsTest.aLostRecordThatBorrowsAListWhichHasJustNarrowedFollowsTheLog`, and the `settings` seeds.
