# One replica keeps three lanes while others lead one

**Found by** a model tracing `overload` seed 128, in which a home of five stored 56% of its capacity. Its replicas led 1, 2, 3, 1 and 1 lanes from the start, with no fault.

**Cause.** A lane went back to its preferred leader only if that had two duties fewer. The replica with three held a lane of one with two, which held a lane of one with one. So nothing could move.

**Fix.** One fewer is enough while some well replica has two fewer than the holder. Lanes move only up their order of preference, so the moves end. Seed 128 now stores 70%.

**First try.** One fewer was enough whenever the preferred leader had a duty already. That also moved lanes in regions that were even, and `HealingTest.aLongCutIsClearedAtTheLinksRate` then took 4,822 ms of its 4,750.

The move only reshuffled that world. After the cut, three pullers share the link by their own rates, and not by their backlogs. In both builds the link was full until the first had finished, and carried about half as much after that. With the move, the last puller's share happened to be a little smaller. On four seeds the old rule gave 4,488 to 4,820 ms, and the first try 4,536 to 4,822. So that test has little slack, and another change may tip it.

**Wrong guess.** The door was blamed at first. Each host's egress showed the cause at once.

**Test.** `FailoverTest.leadersEndEvenWhoeverWonTheFirstElections`.

**Cost.** An uneven region makes a handover or two more.
