# One replica keeps three lanes while others lead one

**Found by** a model tracing `overload` seed 128, in which a home of five stored 56% of its capacity. Its replicas led 1, 2, 3, 1 and 1 lanes from the start, with no fault.

**Cause.** A lane went back to its preferred leader only if that had two duties fewer. The replica with three held a lane of one with two, which held a lane of one with one. So nothing could move.

**First try.** One fewer was enough whenever the preferred leader had a duty already. That also moved lanes in regions that were even, and `HealingTest.aLongCutIsClearedAtTheLinksRate` then took 4,822 ms of its 4,750.

The move only reshuffled that world. After the cut, three pullers share the link by their own rates, and not by their backlogs. In both builds the link was full until the first had finished, and carried about half as much after that. With the move, the last puller's share happened to be a little smaller. On four seeds the old rule gave 4,488 to 4,820 ms, and the first try 4,536 to 4,822. So that test has little slack, and another change may tip it.

**Second try.** One fewer was enough while some well replica had two fewer than the holder. Seed 128 then stored 70%, and `HealingTest` passed. But `BottleneckTest.lanesLeaveAFullLinkWithoutFillingTheDetour` took 803 ms of its 800, so this was undone too. That scene took 673 to 813 ms on eight seeds of 0.4.0, so the change may only have reshuffled it. Both tests need slack from the relay before this can be fixed.

**Wrong guess.** The door was blamed at first. Each host's egress showed the cause at once.

**Fix.** The second try, as part of [one placement rule](../one-judge-of-hosts.md). It counts leads apart from pulls, waits until the region's duties have settled, and moves one lane at a time. `HealingTest` and `BottleneckTest` passed unchanged.

**Test.** `FailoverTest.leadersEndEvenWhoeverWonTheFirstElections`.

**What is left.** Nine of the ten overload seeds in `HeavySeedsTest` now pass. Seed 15115027 stores 54% of its capacity, against 60. It was not traced, so that test stays marked. A later build stored 62% on that seed, and what is left seems to be [the doors' doing](../hiccups-and-refusals.md#what-failed).
