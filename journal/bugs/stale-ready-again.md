# A stale replica became ready again, and an empty folder copied its dead epoch

**Found by** a model attacking [the rule for stale replicas](stale-keepers-reset-viewers.md).

**How it showed.** One replica of three missed a home's rebuild, and returned while its region was cut off. It was rightly unready. After a pause of 4 s it reset young cursors for 2 s. And when a neighbour was given an empty folder, that copied the dead epoch: two of three were then ready in it, and reset 1,131 cursors.

**Cause.** `DeadEpoch` forgot its verdict whenever it did not hear its neighbours. With the home unheard, `Copier` took the longest copy of any epoch.

**Fix.** A verdict that has lasted stands until the copy is fed or replaced. While no keeper hears the home, nobody copies from a neighbour whose epoch is dated earlier than another's.

**Wrong guess.** That rule alone passed three cases of six. In the rest the empty replica heard the stale neighbour first, so it now waits until it has had time to hear all. A second model then paused the sound neighbour, and the empty replica again took the dead epoch (`empty-copies-the-judged-stale`). So a replica that is out for being stale fills no empty copy.

**Cost.** Dates may be wrong. If the home was rebuilt under a clock that was behind, an empty folder prefers the dead epoch, and a replica that was outnumbered in the true one stays out until it hears the home.

**Test.** `StaleKeepersTest`.
