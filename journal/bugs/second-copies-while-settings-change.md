# A lane can enter a region twice while settings change (open)

**Found by** a sweep of 250 new seeds of `settings`, from 960000, of which 240 passed.

**How it showed.** Four seeds had a second copy, or two pullers of one lane. No subscriber got an event twice.

**Cause.** Seed 960100 was [two neighbours that got a lane together](new-lane-has-two-pullers.md), which is fixed. Seed 960170 was not traced.

**Why it is open.** Both seeds now pass, but they also pass with that fix taken out, so later changes have only shifted their timing. It needs a new sweep.

**Test.** `HeavySeedsTest.eachLaneEntersOnceWhileSettingsChange`, marked.
