# One project's flood slows another's publishes (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** One project's flood through many replicas slows another project's publishes: from 59 to 443 ms in a model of 40.

**Why it is open.** [The fix for refusals](flood-refuses-small-projects.md) did not end the delay. None has been aimed at it.

**Test.** Marked, in `SlowWindowTest`.
