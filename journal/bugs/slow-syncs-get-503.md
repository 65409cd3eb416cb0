# A home with slow disks is taken for lost

Part of this bug is open.

**Found by** a model fixing [slow-disks-elect-nobody](slow-disks-elect-nobody.md), which left it.

**How it shows.** While a majority needs about a second for each fsync, some publishes get 503.

**One cause, fixed.** Only a commit showed that the home worked. One commit spans two fsyncs or more, and a home counts as lost after 1.9 s. A heartbeat now says how long its disk has stood still. For up to 5 s after a slow commit, a lane with a leader counts as working as of when a majority were last heard with their disks moving or idle.

In the simulator, with fsyncs of 1.2 s and 400 publishes:

| Home | 503s before | After |
|---|---|---|
| One replica | 57 | 0 |
| Three: one dead, one slow | 99 | 0 |
| Three: one dead, two slow | 277 | 219 |

That cause has not shown on real processes. A home of one with fsyncs of 1.2 or 1.4 s gave no 503 with or without the fix, though 7 to 41% of publishes got 504. In a home of three, before the fix, there were 503s only in the 30 s after a replica was killed.

**Cost.** One more field in the heartbeat, and up to five more heartbeats a second from a disk whose fsyncs take over 200 ms. When slow disks go on to hang, the 1.9 s count from the start of the fsync that hangs, which can be 200 ms after the last commit.

**Left.** Where the leaders' own disks are that slow, lanes change leaders again and again, and each change takes several fsyncs. They change because an fsync of over 1.5 s counts as a hung disk: each leader in turn falls sick, and hands its lanes to one that is about to. With those handovers switched off, one simulated run of 400 publishes had no 503, where it had 191, but 82 got 504. So the cure belongs to the judging of hosts, and not to admission. And with fsyncs of 900 ms, 1 publish of 100 got 429 after waiting 2.9 s for its turn.

**Wrong guesses.** That nothing tells slow disks from hung ones within 2 s: each fsync that ends does. That the changes of leader came from fsyncs which `DiskWatch` does not see, such as a trim's: counting them changed nothing.

**Test.** `ModestHomeTest#aHomeIsNotTakenForLostBetweenSlowCommits` and `#aHomeWithSuchDisksIsStillRefusedPromptlyOnceItIsLost`. `#norWhereItsLeadersAreAsSlow` and `#publishesAreStoredThoughEachSyncTakesMostOfASecond` are marked as the known bug.

**A second cause, fixed.** A disk now counts as hung only after three times its last fsync, if that is over 1.5 s. With one replica dead and two slow, 503s fell from 247 of 400 to 21, and two more seeds gave 14 and 4. The rest were not traced.
