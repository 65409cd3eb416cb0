# A spike's trouble outlasts it (open)

**Found by** a model. Its test was marked in dd7f1a2b.

**How it shows.** In 3 of 50 simulated spikes, a refusal took over 1 s, or the home needed over 8 s to be well again. CI does not run this test.

**Why it is open.** It has not been traced. No fix has been tried.

**Test.** Marked, in `HeavySeedsTest`.
