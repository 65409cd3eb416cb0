# A thin replica that covers keeps a backlog beside a neighbour with room (open)

**Found by** a model attacking [the fix for thin replicas](thin-replicas-take-turns.md), which caused it.

**How it shows.** One of three replicas is thin, and yields. A second then turns nearly thin enough for its own lanes, and keeps them, though the third has room. Viewers were 3 to 7 s behind for 25 to 65 s, in three runs. Each ended by itself. Before that fix they caught up in about 5 s.

**Cause,** from reading. `ThinEnd` turns wary as soon as a finding is made while covering, before any neighbour has been tried.

**Tried.** Nineteen settings of that scene in the simulator, and all caught up within 20 s. So there is no test, and no change was made without one. The fix stays, since the lag that it ended grew without limit.
