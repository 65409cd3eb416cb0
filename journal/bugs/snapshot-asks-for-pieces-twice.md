# A snapshot's start brought some pieces into a region twice

**Found by** the simulator's `lasting` seeds: 4501031, 4501308, 4501392 and 4501641, of the first 1,000. No subscriber got an event twice.

**How it showed.** A thin link outlasted `max_hold` and then healed. The region was being sent what it had lost when its parent said that it needed a snapshot. Some pieces then came twice, from one sender.

**Cause.** The puller gave up all its requests as a snapshot began, and again as it ended, and at once made them anew. Their answers were still on the way.

**Fix.** It ends only its subscriptions, unless the lane's history is replaced. With that change alone the four seeds pass.

**Cost.** None. It was not run on real processes.

**Test.** `FailingSourceTest#piecesThatAreOnTheirWayWhenASnapshotBeginsAreNotAskedForAgain`.
