# Removing a region and adding it again unfenced its old machines

**Found by** a tester, which is a model, on real processes, before [the new fence](../a-stated-life.md) was released.

**How it showed.** A replaced home was removed, and later added again. The machines of its first life returned, and 23 of 23 acknowledged publishes were lost. Release 0.8.0 lost none.

**Cause.** `lives` could name only listed regions, so the removal had to drop the number.

**Fix.** A removed region keeps its number, and a running replica refuses a file that drops it.

**Cost.** A misspelt name in `lives` is refused only by running replicas, and no longer as the file is read.

**Tests.** `NewLifeTest.aRunningReplicaKeepsTheLifeOfARegionThatIsRemoved`, and `ConfigTest.aRemovedRegionKeepsItsLife`.
