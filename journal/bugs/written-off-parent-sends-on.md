# A parent that was written off sent a second copy

**Found by** a model sweeping the simulator: seed 9100227 at `e52f8705`, one of 300. A piece reached a region twice, and the judge saw no failure to explain it. No subscriber got it twice.

**How it showed.** A puller's parent restarted, and the link from the puller to it was then capped. For 3 s none of the lane's polls crossed, and the puller heard nothing of the lane for 4.3 s, though other datagrams came. It gave the parent up and asked another region. A poll had got through 45 ms before, and the parent sent the entry 490 ms after it had been given up.

**Cause.** The puller repeated its order until the moment that it wrote the parent off, so one could be on its way. The word to stop was held up by the same link, and the parent sent until its lease ended.

**Fix.** A source that is heard, but has said nothing of the lane for 4 s, is first asked for nothing more. It is written off a round trip and 300 ms later. If it answers meanwhile, it stops at a fence as usual.

**Cost.** A lane whose orders cannot cross waits that much longer for another parent: 0.7 s on top of 4.3 s between Sydney and Lisbon. A cut is found as quickly as before.

**Test.** `HeldUpOrderTest`. It lets the link pass only the smallest datagrams, and opens it for a moment. 248 scenes with real caps had all missed that moment.
