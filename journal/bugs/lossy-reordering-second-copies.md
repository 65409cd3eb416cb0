# A link that lost and reordered brought bytes into a region twice (partly fixed)

**Found by** a model that attacked the fix of [reordering-second-copies](reordering-second-copies.md).

**How it showed.** With 1% of the datagrams lost and one in twenty 200 ms late, bytes crossed twice. No subscriber got an event twice.

**Cause.** One real loss ended the doubt about every later gap. And a lane had one wait for all its holes, so when the oldest was due, those that had only just opened were requested with it.

**Fix.** Earlier losses explain a gap only on a link that has lately been full, or between hosts that stall. Each hole waits for its own 300 ms.

**Wrong guesses.** Letting earlier losses explain nothing raised p99 behind a policer to 937 ms, where 750 is allowed. Leaving out the stalling hosts raised it to 3,076 ms behind a starved tunnel, where 3,000 is.

**Cost.** On a lossy link with room, a loss that parity cannot rebuild is repaired 300 ms later.

**Left.** In those two cases, a datagram that is overtaken by over 15 ms can still be requested again.

**Test.** `AwkwardLinkTest#evenIfTheLinkLosesOthers`. `#evenIfItHasLatelyBeenFull` is marked.

**Probably the same.** In `lasting` seed 4503437, one of 800, a sender repeated a piece to the same puller a second after their link began to reorder. It was not traced further. `HeavySeedsTest` has it, marked.
