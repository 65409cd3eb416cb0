# Replicas that can only carry a feed together take turns at it (open)

**Found by** a model testing the fix of [choke-moves](choke-moves.md).

**How it shows.** Each of a region's three replicas can receive enough for three lanes of the eight, and not for four. One is choked for 10 s, and mended. From then on the lanes go round the replicas, and on real processes viewers were 16 s behind 100 s later, and falling further. No event is lost. The last release moves no lane, and catches up in 11 s.

**Cause,** from reading. `ThinEnd` cannot tell a thin machine from one that has been given its neighbours' lanes, so one yield causes the next. The newest finding outlives the older ones, so an even share lasts only about 5 s.

**What was tried.** A finding that is made while the neighbours are yielding ends 0.5 s after theirs, so that all start over. The other scenes of `ThinHostTest` passed, but this one was 24 s behind in place of 16. It was not traced, and not kept.

**Idea,** not tried. After starting over, make no finding for some minutes while pulling more than an even share.

**Test.** `ThinHostTest#orThroughAllIfOnlyTogetherTheyReceiveEnough`, marked.
