# Python's `publish_all` failed under a token's limit, though each event fitted it

**Found by** a model that was testing the libraries on a real replica.

**How it showed.** With `bytes_per_s: 20000`, 256 events of 8 kB raised `IncompleteError`.

**Cause.** A group's events share one deadline, and the first group had 256 whatever the limit.

**Fix.** It has 16. Groups still double while they are quick.

**Test.** `test_each_group_of_publish_all_fits_its_timeout_under_a_tight_limit`.

**Cost.** Four more round trips in a long call.
