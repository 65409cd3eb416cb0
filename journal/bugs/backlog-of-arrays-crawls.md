# A backlog of large arrays crawled once its lane was quiet

**Found by** a model that tested the relay on real processes.

**How it showed.** A region missed 56 MB in arrays of 1 MB, and then the lane fell quiet. On a link with no cap it took 65 s to catch up, and new events waited behind that.

**Cause.** A puller asked for three times what it had just stored, and only whole entries counted. A large one took longer to arrive than that memory lasted, so the rate fell back to its first guess before each.

**Fix.** It asks for three times what has just arrived. What it stores counts only while whole entries wait for it. The same backlog takes 6 s, and 5 s if the lane stays busy.

**Test.** `HealingTest.aBacklogOfLargeArraysIsClearedAsQuicklyThoughItsLaneFallsQuiet`.

**Cost.** None measured. [The pace](../a-step-for-the-quickest-answer.md) changed with it.
