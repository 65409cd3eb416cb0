# History's `since` gave earlier events while a region caught up

**Found by** a model that checked a record of clients' requests. After a cut, a quarter of the pages had events from up to 24 s before `since`.

**Cause.** If every event was too early, the search ended at the head. The page was then read from there under a newer head, and nothing looked at its times.

**Fix.** The page ends at the head that was searched up to, so here it is empty.

**Test.** `MovingHistoryTest.sinceGivesNoEarlierEventThatArrivesDuringTheSearch`.

**What is left.** The empty page's `cursor` is the lagging replica's head, and a cursor holds no time. A reader that goes on from it gets every later event, and some may be from before `since`. The page's `lag_ms` shows when that can be.

**Cost.** None.
