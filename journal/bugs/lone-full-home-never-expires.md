# A full home of one never freed itself once its no-op entries had taken the last room

**Found by** a model writing a test for a line of the known issues.

**How it showed.** In the simulator, a home's disk was full for longer than it had room for no-op entries. Commits stopped, and the disk was still full 7 minutes after its events were due to expire.

**Cause.** A leader that cannot commit tells replicas with no room how far the lane would have expired. It heard that itself only from a neighbour.

**Fix.** `Reclaimer` also takes its own leader's word. A home of three already recovered.

**Cost.** None. It takes an hour and a half on the smallest real disk, so it was not run on real processes.

**Test.** `CrowdedDiskTest#aFullHomeFreesItselfThoughNoOpEntriesHaveTakenTheLastOfItsRoom`.
