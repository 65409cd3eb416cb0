# The load generator's last line did not say which check had failed

**Found by** a model that read the performance page. One overload run, on a host that stalled for 188 s, had failed, and only its last line had been kept.

**Cause.** That line counted violations without naming them.

**Fix.** It names the kinds among the first violations. What failed in that run cannot be recovered.

**Test.** `SummaryTest`.

**Cost.** None.
