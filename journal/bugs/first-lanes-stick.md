# A folder that had started with a wrong count of lanes refused the right one

**Found by** a model that was reading how folders record their lanes.

**Cause.** A home's entries may all be in the write-ahead log, where the check did not look. So it took every folder to hold its own home.

**Fix.** If the counts differ, it now reads the write-ahead log too. A count binds a folder only once that has an entry of the home.

**Tests.** `UnusedLanesTest`. `DiskTest` had expected a refusal from a folder with no entry, and now gives it one first.

**Cost.** None.

**Still open.** A running process refuses a removed region that returns with another count. A gateway's filter, its mirror and the index all keep a removed home's lanes, and each thread takes up a new topology by itself. A count that changed under them could skip events, so the refusal stays.
