# A slow replay is reset when its gateway moves

This bug is open.

**Found by** a model testing the core.

**How it shows.** A viewer on a gateway replays events that expire meanwhile, and the gateway's replica is restarted. The viewer gets `expired` at about 1,180 of 1,800 events. It is also reset on [a disk that is half full](slow-replay-stops-publishing.md), however little the hold would keep.

**Cause.** Only the replica that serves the reads holds expired entries for them. The others trim after 15 s.

**Not built.** Every replica could hold for 135 s unasked, which keeps that much more of every lane on every disk. Or replicas could tell their neighbours of a hold, which is a new field between them.

**Test.** `ReplayTest#alsoIfItsGatewayMovesHereOnTheWay`, marked as a known bug.
