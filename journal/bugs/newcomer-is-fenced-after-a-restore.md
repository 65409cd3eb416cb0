# After a replaced home was restored, a new machine was fenced

**Found by** a tester, which is a model, on real processes of 0.8.0.

**How it showed.** A backup from before the order was restored in the new home's place. A machine that then started on an empty folder, at a new address, was fenced within a second. Emptying it again did not help. Two testers found it, one in 3 of 3 runs and the other in 7 of 9 starts.

**Cause.** A replica took its tenure from the part of the log that it had copied. The restored log starts in the replaced tenure, and the fence closed the links that would have brought the rest.

**Fix.** [A stated life](../a-stated-life.md). An empty folder takes the config file's number before it copies anything, and no log fences.

**Test.** `RestoredLifeTest#aNewcomerJoinsTheRestoredHome`.

**Why no seed had shown it.** The judge excused any fenced replica beside one that had been restored, and simulated machines always stood at the new home's addresses. That excuse is gone.
