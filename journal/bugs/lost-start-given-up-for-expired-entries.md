# A lone home gives up its lost start though another region has the events

**Found by** a model attacking [the fix for a lost start](known-7-lost-counts-as-expired.md). **It is open,** with no test or attempt yet.

**How it showed.** In 4 of 9 runs, the other region had trimmed a little further than the home. The home fetched nothing, was out for 10 s, and changed its epoch. 0.4.0 resets its viewers too.

**Cause,** from reading. A repair asks only for the first missing position, and `Lane.doWithout` ignores word of a trim while the lane lacks its start.

**Read, and not shown.** The `.lost` file outlives a repair, so later damage below it, with the other region away for 10 s, would give up the whole stretch. A second hole could keep the lane from ever giving up. Six dead donors would use up the 10 s.
