# With a long `retention`, cursors were reset minutes late

**Found by** a model following the public manual.

**How it showed.** With `retention: 7d`, a cursor was first reset about 150 s past that. The promise is 5 s.

**Cause.** A region's reports were sampled 4,096 times in a retention, to bound their memory. The same samples gave the position that each entry records as reached, so the log was as coarse as they were.

**Fix.** Reports are always sampled every 400 ms, and are thinned only once they are confirmed. Expiry already took the later of two answers, one from those samples and one from the log, and the log's is now exact.

**Cost.** None. Under a `retention` of up to 27 minutes nothing changes.

**Test.** `LateExpiryTest#aLongRetentionEndsAsSoonAsItsAllowanceForDriftDoes`, which also checks that it does not end early.
