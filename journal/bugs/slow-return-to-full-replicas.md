# A page waits longer after each full replica, though it has others to try (open)

**Found by** a model. Its test was marked in cf5984ec.

**How it shows.** A page with a list of addresses waits longer after each dead or full replica, though it has others left to try. If most are dead or full, some pages stay away for half a minute or more.

**Why it is open.** A back-off that grows once for each tenth of the list would pass the test. But with 40 addresses each page would dial about 20 times, and not 5, in the first seconds of an outage. That could not be weighed against a full-scale storm, so it was not built.

**Test.** Marked, in `full-replicas.test.ts`.
