# Catching up after a cut misses its aim by up to 0.4 s (open)

**Found by** a model. Its test was marked in 61b79460.

**How it shows.** Catching up after a cut can take a moment longer than the link needs. After a 30 s cut of a 200 ms link, about half of all simulated runs clear the backlog up to 0.4 s later than the aim. The aim is the backlog over the link's spare rate, plus 1 s.

**Why it is open.** [It is traced](../live-work-first.md). No fix has been tried.

**Test.** Marked, in `HealingTest`.
