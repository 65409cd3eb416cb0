# A stray block snapshot holds up a recovery (open)

**Found by** a model. Its test was marked in cf21efbe.

**How it shows.** If most of a home's machines reboot, and one returns on an unmarked block snapshot of a history that the home has lost, the home takes no publishes.

**Why it is open.** It is the cost of [keeping a sound folder](two-drill-folders-erase-the-real-one.md). [The same bytes can come from a sound history](../histories-that-look-alike.md), so going on could erase the real history.

**Test.** Marked, in `RestoreTest`.
