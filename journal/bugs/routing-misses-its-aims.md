# Some runs on capped or lossy links miss their aims (open)

**Found by** a model. Its test was marked in e1d68de7.

**How it shows.** Some runs on capped or lossy links miss their aims. Five simulated scenarios meet their aims in most runs, and miss them in up to a third. The misses are in the delay of events, and in how busy a very thin link is kept. Feeds may also be over a second late just after a cap, on a link with a deep buffer or on the home's egress.

**Why it is open.** [The figures](../a-quick-loop.md) have not been traced. No fix has been tried.

**Test.** Marked, in `PlanningTest`.
