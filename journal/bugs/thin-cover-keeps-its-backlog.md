# A thin replica that covers keeps a backlog beside a neighbour with room

**Found by** a model attacking [the fix for thin replicas](thin-replicas-take-turns.md), which caused it.

**How it shows.** One of three replicas is thin, and yields. A second then turns nearly thin enough for its own lanes, and keeps them, though the third has room. Viewers were 3 to 7 s behind for 25 to 65 s, in three runs. Each ended by itself. Before that fix they caught up in about 5 s.

**Cause,** from reading. `ThinEnd` turned wary as soon as a finding is made while covering, before any neighbour has been tried.

**Tried.** Nineteen settings of that scene in the simulator, and all caught up within 20 s. A sweep of the second replica's cap then found it. From 36 to 46% of the feed, 0.5.0 gives the lanes up. At 48 and 50% they gain just enough to be left alone, and viewers were 4.4 and 3.9 s behind after 12 s. So the cause in that scene is that any gain counted as enough. Wariness may have added to it on real processes, which were not run again.

**Fix.** A replica keeps only the lanes that [its measured capacity](../one-judge-of-hosts.md) can clear within 10 s.

**Test.** `ThinHostTest#oneThatTurnsThinWhileItCoversLeavesItsBacklogToTheThird`.
