# One folder that had run apart erased a healthy majority's log

**Found by** a model testing through the public interfaces. It ran one folder apart for a few seconds, in four ways, and started it beside its region. Up to 96 of 96 acknowledged events were gone.

**Cause.** Running apart is a recovery, whose term is the wall clock. The others voted for that term or followed it, found another history, and dropped their own on that one leader's word.

**Fix.** Replicas tell each other which history they hold, and ignore a rival's terms, votes and entries. A sound disk gives way only once most of its own voters have. A stray stops leading, fails `/readyz`, and says what to do. [Ranking two histories](../ranking-histories.md) has the design and the wrong turns.

**Test.** `StrayTest`.

**Cost.** A stray that looks sound must be moved aside by hand, and until then it stops a recovery. See the design's entry.
