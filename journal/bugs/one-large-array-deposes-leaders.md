# One request of 4 MB deposed leaders, and was never stored

**Found by** a model testing the core.

**How it showed.** Five replicas had 100 Mbit/s each. Six arrays of 4 MB caused 44 elections, none was stored, and a quiet project got 429s.

**Cause.** A follower counted its leader as heard only when a whole append of that lane arrived. One entry took 1.3 s to reach four followers, and the other lanes' heartbeats queued behind it.

**Fix.** `Health.isOverdue` does not count the time by which the link is running behind, while bytes keep arriving. The follower goes on acknowledging meanwhile, and a leader sends heartbeats even into a full queue. So a leader that has stepped down is still found: its later frames arrive with no append among them.

**Wrong guess.** That was not all. Nine quiet publishes still got 429, and the door was suspected. It was the leader's own queue, which counted as standing because it was not empty before the long batch or just after it. It now takes three servings.

**Cost.** A leader whose link is choked, but not silent, keeps its lanes for about 5 s more. At first it kept them [for good](choked-leader-keeps-its-lanes.md). Publishes to its other lanes wait behind a large entry: 1.4 s in the case above, where all are now stored with no election.

**Left.** In a region of 16 at 500 Mbit/s, where followers pass entries on, six arrays still caused one election in each of two runs. One array and a few other publishes got 504. Before, there were 26 elections and five were refused. The same events one at a time caused none. All 16 shared four cores, and the cause was not traced. The simulator shows none there, but six elections for six arrays at 320 Mbit/s beside small publishes: `ModestHomeTest#alsoWhereFollowersPassEntriesOn`, marked as the known bug `large-array-in-a-large-region`. By the code, `Fanout` takes every follower for late after 200 ms, and the leader then sends the entry to all 15 itself. It has since been [traced further](large-array-in-a-large-region.md).

**Test.** `ModestHomeTest#theLargestRequestIsStoredWithNoElectionAtAHundredMegabits`, `#aLeaderThatDiesInTheMiddleOfALargeEntryIsReplacedAsSoonAsAnyOther`, and `BacklogTest`. The simulator's connections showed nothing of a frame until it was whole, unlike real ones. One that waits at a cap and is over 64 KiB is now heard as it arrives.
