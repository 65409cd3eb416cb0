# In a well region, takers stayed too long with a slow keeper

**Found by** `ColumnFaultTest`, which failed at 510 ms of 500 once other fixes had shifted what its seed draws. On 343fa51 the same scene fails for 2 seeds of 12, at up to 656 ms.

**Cause.** A source may be later than its spares by three times the common lag, which is how far their own lag swings beyond 150 ms. With no fault at all it swings by up to 250 ms, so takers waited up to 300 ms longer than the 450 that the design gives.

**Fix.** Only swings beyond 250 ms count.

**Test.** `FailoverTest.theSwingsOfAWellRegionsLagAreNoReasonToWaitLonger`.

**What is left.** Of the same 12 seeds, one still measures 540 ms, though its takers left after 500. The scene compares the worst lag of two spells, and that differs by up to 100 ms with no fault.

**Cost.** In a region where all are slow, a source is left 300 ms sooner.
