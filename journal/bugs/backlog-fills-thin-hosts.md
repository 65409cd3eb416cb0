# A backlog fills thin hosts as a region begins to catch up (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** On hosts whose network has under 1 MB/s to spare, publishes take up to a second as their region begins to catch up after a cut.

**Why it is open.** No fix has been tried.

**Test.** Marked, in `FullHostsTest`.
