# Copied folders or a stepped clock reset young cursors (open)

**Found by** a model testing lost histories, from a caveat in the manual. Two folders of three were moved by copying, or their clocks were stepped, and 24 of 24 young cursors were reset with nothing lost.

**Cause.** Two of three look restored, and could have committed an event that the third never saw. The third cannot rule that out: to it, being cut off from both for a moment looks the same as their stopping. So the epoch must change, as the promises say.

**Considered.**

| Idea | Why not |
|---|---|
| Prove a copy current by the original's marker | Only on the same machine. And the original, or a second copy, could run on with the same proof |
| Ignore a leap of the clock if a neighbour's link stayed up | In the case shown both had stopped. A reverted machine that restarts looks the same |
| Honour the old epoch's cursors up to each topic's head | [Tried](../an-epoch-at-every-recovery.md): a client of 0.4.0 changes its epoch only by a reset. The API also says that another epoch's cursor gets `unknown_cursor` |
| Ask a neighbour whether the machine's uptime fell behind its own, as a revert makes it and a step does not | The clock may be set days after the revert, so the neighbour must have watched since the machine booted. One rolling restart ends that |
| Ignore a leap of the wall clock if the hardware clock has none | A hypervisor that restores the hardware clock too would then hide a revert |

[Moving folders away and back](moved-back-changes-epoch.md) had another cause, and is fixed.

**Test.** `RollbackTest.copyingMostOfTheFoldersResetsNobody`, marked as a known bug.
