# A lane can enter a region twice while settings change (open)

**Found by** a sweep of 250 new seeds of `settings`, from 960000, of which 240 passed.

**How it showed.** Four seeds had a second copy, or two pullers of one lane. No subscriber got an event twice.

**Cause.** Not traced.

**Why it is open.** No fix has been tried.

**Test.** `HeavySeedsTest.eachLaneEntersOnceWhileSettingsChange`, marked.
