# A split ended the hold of a region that had shrunk and not yet restarted

**Found by** a model that tested [the fix for a lost column](lost-column-of-one-lane-ends-the-hold.md).

**How it showed.** The only column that kept a home was split off for longer than `retention`, and viewers on the majority were reset.

**Cause.** The home worked out the region's columns from its own config file. A region keeps its columns until it restarts.

**Fix.** The puller decides, by the columns that it runs in. On the smaller side of a split it reports only the lane's first entry as received, if some column keeps no lane of that home. The home's own rule is gone.

**Test.** `HoldEvidenceTest.norIfTheHomesFileGivesThatRegionFewerColumnsThanItRunsIn`.

**Cost.** The home now takes such a region for one that is heard and gets no further. So a new hold starts after each `max_hold`, as for any slow region.
