# A stray forgot that it was one when it restarted

**Found by** a model attacking [the first fix for strays](stray-folder-overwrites-region.md). A known stray was restarted while its neighbours were paused, elected itself, and acknowledged 880 of 1,024 events that the region never had.

**Cause.** What it had heard of its rivals was only in memory, and it stood for election before it had heard anybody.

**Fix.** A stray gives up its join token, as after a reboot, so it leads again only by a recovery with every replica. Voters that are not most of the config file first listen for the rest, for up to 1.5 s.

**Test.** `StrayTest.itNeverLeadsWithTodaysFileEvenAfterARestartAlone`.

**Wrong guesses.** Marking it suspect would last too, but a suspect gives its data up to any leader.

**Cost.** A growing region of one restarts 1.5 s more slowly while its newcomers are down. A stray that has never met a neighbour still cannot be told from such a region.
