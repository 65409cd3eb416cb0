# A link that lost and reordered brought bytes into a region twice (partly fixed)

**Found by** a model that attacked the fix of [reordering-second-copies](reordering-second-copies.md).

**How it showed.** With 1% of the datagrams lost and one in twenty 200 ms late, bytes crossed twice. No subscriber got an event twice.

**Cause.** One real loss ended the doubt about every later gap. And a lane had one wait for all its holes, so when the oldest was due, those that had only just opened were requested with it.

**Fix.** Earlier losses explain a gap only on a link that has lately been full, or between hosts that stall. Each hole waits for its own 300 ms.

**Wrong guesses.** Letting earlier losses explain nothing raised p99 behind a policer to 937 ms, where 750 is allowed. Leaving out the stalling hosts raised it to 3,076 ms behind a starved tunnel, where 3,000 is.

**Cost.** On a lossy link with room, a loss that parity cannot rebuild is repaired 300 ms later.

**Left.** In those two cases, a datagram that is overtaken by over 15 ms can still be requested again.

**Tried since, and not kept.** "Lately full" lasts as long as the link's limit, which is 30 s after a cap has gone. Two shorter meanings were run once each.

| Lately full means | Bytes that cross twice in the marked test | p99 behind a policer, where 750 ms is allowed |
|---|---|---|
| It has a limit, as now | 64,634 | Passes |
| It had to slow down within 2 s | 0 | 880 ms |
| That, or its rate held the sender back within 1 s | 10,939 | No figure |

A policer and a link that loses and reorders look alike until the missing datagram comes. So each rule trades one's delay for the other's second copies.

**Test.** `AwkwardLinkTest#evenIfTheLinkLosesOthers`. `#evenIfItHasLatelyBeenFull` is marked.

**Probably the same.** In `lasting` seed 4503437, one of 800, an entry of 40 pieces crossed a link with 10 ms of jitter, and all arrived within 10 ms. The puller requested the last two under a millisecond before they came, and the sender repeated one. Why neither the resequencer's 15 ms nor the doubt about gaps held that request back was not found. `HeavySeedsTest` has it, marked.
