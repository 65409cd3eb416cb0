# A fractional processor quota looks like starvation

**Found by** a model, by reading. It was not run under a real quota, before or after the fix.

**Cause.** The JVM rounds a quota of 1.2 processors up to 2. A replica that used all of its quota then seemed to leave 40% unused while it waited, which is over the limit of 25%. So a busy leader would be called sick, and then its heir.

**Fix.** The replica reads the quota of its control group, and of those above it, as it starts. It knows only cgroup v2.

**Test.** `KernelCountsTest#aQuotaCountsToTheFraction` and `ProcessorWatchTest#norIsTheRestOfAPeriodWhoseQuotaItHasUsed`.
