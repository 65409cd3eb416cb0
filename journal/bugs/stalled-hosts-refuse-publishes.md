# Hosts that all stall refuse some publishes (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** If all a home's machines stall again and again for 2 s, for up to 0.7 s each time, some publishes get 429.

**Why it is open.** No fix has been tried.

**Test.** Marked, in `StalledHomeTest`.
