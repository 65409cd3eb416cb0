# Copied folders, a stepped clock or a paused machine reset young cursors (no fix is possible)

**Found by** a model testing lost histories, from a caveat in the manual. Two folders of three were moved by copying, or their clocks were stepped, and 24 of 24 young cursors were reset with nothing lost. A virtual machine that held all 15 replicas of a test was later paused as a whole, with the same result. Live migration can do that too.

**Cause.** Two of three look restored, and could have committed an event that the third never saw. The third cannot rule that out: to it, being cut off from both for a moment looks the same as their stopping. So the epoch must change, as the promises say.

**Considered.**

| Idea | Why not |
|---|---|
| Prove a copy current by the original's marker | Only on the same machine. And the original, or a second copy, could run on with the same proof |
| Ignore a leap of the clock if a neighbour's link stayed up | In the case shown both had stopped. A reverted machine that restarts looks the same |
| Honour the old epoch's cursors up to each topic's head | [Tried](../an-epoch-at-every-recovery.md): a client of 0.4.0 changes its epoch only by a reset. The API also says that another epoch's cursor gets `unknown_cursor` |
| Ask a neighbour whether the machine's uptime fell behind its own, as a revert makes it and a step does not | The clock may be set days after the revert, so the neighbour must have watched since the machine booted. One rolling restart ends that |
| Ignore a leap of the wall clock if the hardware clock has none | A hypervisor that restores the hardware clock too would then hide a revert |
| Let clients prove that nothing was lost, by a hash in the cursor or by [a seal](../seals.md) | Either shows that what one client saw still exists. An event that was acknowledged later, to a client that never returns, leaves the same bytes everywhere |

[Moving folders away and back](moved-back-changes-epoch.md) had another cause, and is fixed.

## Why a pause cannot be told from a revert

Take two runs that are the same until time 0, when a topic is at 5.

- In one, most of the home's machines are paused until time T.
- In the other, they are snapshotted with their memory and cut off from everything but one publisher. They acknowledge event 6, as a home that is cut off must. At T they go back to the snapshots, and the cut heals.

At T they have the same memory and disks in both runs, and their clocks leap by the same amount. Every other process has had the same silence from them, and so holds the same bytes. In the second run the epoch must change, or `E-6` is given twice. So it changes in the first. A clock that was T behind and is stepped is the same again, once every process that saw it fall behind has restarted.

| Evidence | Why it does not part the two |
|---|---|
| The marker, the odometer, the data folder | They go back with the machine |
| Neighbours, other regions and gateways all hold nothing that the home lacks | They can show a loss, and are asked. They cannot rule one out, since an acknowledgement needs none of them |
| A TCP connection has outlived the leap | Nothing crossed it in either run. It shows no more if both ends went back together |
| A peer watched the uptime keep pace through the step | It clears only a revert in the time that it watched. The step may be the late correction of an earlier one |
| The hypervisor's generation id, which a restore changes and a pause does not | A change would prove a revert. Only its staying the same would help here, and that proves nothing unless every tool that can restore the machine changes it, which a guest cannot know. We had no hypervisor to try it on |

One change would part them: to acknowledge only under a lease from a process outside the home. A home that is cut off would then stop, and a cluster of one region has no such process.

A machine that suspends itself should not be affected: Linux counts that time in `/proc/uptime`, so nothing leaps. That was not tried.

**Test.** The manual lists this under what is left to the user. `RollbackTest.copyingMostOfTheFoldersResetsViewersOnceAndLosesNothing` and `soDoesALeapOfEveryClock` assert it. `sinceAfterARevertThatLooksTheSameNoCursorIsGivenTwice` is the second run.

**After 0.6.0.** Calling this a caveat, and having its test assert the fault, was wrong. It is a known issue again. Its test asserts the promise, has a new name, and is marked `known-14-needless-epoch`.
