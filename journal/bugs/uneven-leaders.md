# One replica keeps three lanes while others lead one

**Open.**

**Found by** a model tracing `overload` seed 128, in which a home of five stored 56% of its capacity. Its replicas led 1, 2, 3, 1 and 1 lanes from the start, with no fault.

**Cause.** A lane went back to its preferred leader only if that had two duties fewer. The replica with three held a lane of one with two, which held a lane of one with one. So nothing could move.

**Tried.** In `Health.evensLoadToGive`, one fewer is enough if the preferred leader has a duty already. Lanes move only up their order of preference, so the moves end. That evened all of 40 seeds. But `HealingTest.aLongCutIsClearedAtTheLinksRate` then took 4,822 ms of its 4,750. That was not traced, so the change was not kept.

**Wrong guess.** The door was blamed at first. Each host's egress showed the cause at once.

**Test.** `FailoverTest.leadersEndEvenWhoeverWonTheFirstElections`, which is marked.
