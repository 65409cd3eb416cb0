# A region that catches up on full processors delays its own publishes (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** While a region with little processor time to spare catches up after a cut, its own publishes take up to 3 s, or are refused.

**Why it is open.** No fix has been tried.

**Test.** Marked, in `FullHostsTest`.
