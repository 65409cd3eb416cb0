# A removed home's events stayed on disk if its name came back with a list

**Found by** `scripts/simulate 950051 1 settings`, and traced by a model.

**How it showed.** A region was removed while a replica of another was down. That replica started, and within 4 minutes the name was added again, with a list that barred the replica's region. The former home's logs and kept values stayed on its disk until its next restart. No client could read them.

**Cause.** The logs of an unlisted home are deleted 4 minutes after a start. Listing the home again ended that wait. Lanes that a region may not keep were deleted only at a start, or when it had kept them until then.

**Fix.** `ListedLanes` deletes such a lane whenever it is first listed.

**Test.** `RemovedValuesTest.itAlsoDoesIfThatNameIsSoonAddedAgainWithAListThatBarsIt`, and a mutant.

**Cost.** None.
