# A slow replay was reset when its gateway moved

**Found by** a model testing the core.

**How it showed.** A viewer on a gateway replays events that expire meanwhile, and the gateway's replica is restarted. The viewer gets `expired` at about 1,180 of 1,800 events. It is also reset on [a disk that is half full](slow-replay-stops-publishing.md), however little the hold would keep.

**Cause.** Only the replica that served the reads held expired entries for them. The others trimmed after 15 s. And "half full" counted other programs' files.

**Fix.** A replica says in its lane's status that a replay reads expired events there, and its neighbours hold as if it were theirs. Each goes by its own clock and limits, and passes no such word on. One that has just started finds in its log how far the lane had expired 135 s ago. A half-full disk gives the hold up only if its logs could not double before it is short.

On real processes, both cases now get all 1,800 events.

**Not chosen.** Every replica could hold for 135 s unasked, which keeps that much more of every lane on every disk. A neighbour could name the position that it holds, but one whose clock stood still would then pin the others.

**Cost.** One slow replay keeps up to 150 s more of its lane on all of its region's keepers, and not on one. The status has one more field, sent only then. A replica of 0.4.0 ignores it.

**Left.** A replica that has just restarted may lack the dictionary of the oldest 20 s of what it holds.

**Test.** `SlowReplayTest`, and `ReplayHoldTest`. They replace a marked test of one replica alone, which only holding unasked could have passed.
