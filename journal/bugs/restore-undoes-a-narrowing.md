# A restore undoes a finished narrowing

**Found by** a model that was trying to break the spreading of orders, on real processes. It showed in 2 of 2 runs, and its control passed.

**How it showed.** Sydney was taken off a home's list. The home was then restored from after that order, and Lisbon and Sydney from before it. Those two started 15 s sooner. Sydney got new events through Lisbon, though every file barred it. 0.6.0 passes.

**Cause, by reading.** Since cd016a80 a copy drops its stamps, so that a drill's orders do not spread. At equal stamps, the home's record bars nobody.

**Fix.** [The list is in the home's log](../settings-in-the-log.md). A region that gets a new event has the narrowing in the same copy.

**Test.** `OrderedListsTest.backupsFromBothSidesOfAnOrderLeakNothing`.

**Cost.** See the page above.
