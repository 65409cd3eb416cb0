# What had been asked for long before was answered at last, and came twice

Three bugs broke promise 4. No subscriber got an event twice. The lines at fault are the same in 0.5.0.

## A long cut healed, and the parent was given up while its order crossed

**Found by** `SmallHeapTest#aRegionWith512MibCatchesUpWithNoSecondCopy`, with 265 second copies. The judge excuses them, since the path had been silent, but that test counts them all.

**Cause.** A puller keeps its only parent through a cut, and repeats its order. After 4 s the parent forgets the subscription, so the first order after the healing starts it again. A nearer region was heard first, and the puller left the parent at once. Both then sent the backlog.

**Wrong guess.** The test began to fail when the heap plan made its window 0.5 MiB in place of 4. That only shifted the draws. Of 12 seeds, 6 failed on 5e62de67, before the plan, with 4 to 813 copies. Of the first 6, 4 failed on 54daf1c8.

**Fix.** A parent that has been silent for 4 s is kept until the furthest region could have answered, which is the wait that a puller with no parent already had. With that, none of the 12 seeds has a copy on 54daf1c8. The 6 that were timed both ways were live after the same times, within 10 ms.

**Not tried.** Sending no orders through a long cut would add a round trip to every healing.

**Cost.** If a region was cut off from all others for 4 s, and its parent's link stays down, the feed resumes later by a round trip to the home and 0.5 s.

**Test.** `StaleAskTest#aLongCutHealsWithNoSecondCopy`: 259 copies without the fix.

## A puller that had been replaced kept repeating a request

**Found by** seed 300057 on 54daf1c8.

**Cause.** A puller paused for 0.6 s, and a neighbour took the lane. The first woke and resigned, which stops a subscription, but not a request. The source, which restarted and had a hung disk, served both 2 s later.

**Fix.** A puller that resigns while another has the duty withdraws requests that are 250 ms overdue. Their bytes stay owed until the source has answered. The message is the one that a write-off already sends, so 0.5.0 understands it. With the fix, the seed's story is the same up to the copy, which does not come.

**Wrong guess.** At first any puller that might not pull withdrew them. Behind a thin link that raised the worst lag of 15 seeds from 18.4 s to 19.9 s, and failed `RoutingTest`.

**Test.** `StaleAskTest#aPullerThatIsReplacedWithdrawsItsRequests`: 5 late copies without the fix.

## A parent restarted in under 0.5 s

**Found by** seed 200169 `columns` on 3f66a678. It had one puller, and two senders.

**Cause.** A parent that comes back is given time to answer the orders on their way, but only a silence of 0.5 s counted as coming back. This one restarted in 14 ms. It was held to its former beat, and given up just after it had accepted the repeated order.

**Fix.** A new process counts as coming back. The fix shifts the seed's draws from its sixth second, so it was switched on at 44.1 s: the story is then the same up to the write-off, which does not come.

**Test.** `RemoteSourceTest#aParentThatRestartsIsNotHeldToItsFormerBeat`, with 100 ms.

## Did they become likelier?

The two seeds were among about 1,000, against 1 in 10,000 on 0.5.0. Both followed a disk's rollback, but in neither did the rollback matter, except as a quick restart. No change since 0.5.0 was found in either path. The rates were not measured again.

## A fourth: a copy gave up its snapshot, and dropped good pieces

**Found by** seed 28 on 3c3069df, just after the three fixes.

**Cause.** An unfinished copy bears the epoch that its snapshot ends in. The home went back and began a new epoch before that end, so the index started over. The lane's mark then took the epoch of its own last entry, at the same position and chain. `Reassembly` took that for another history, and dropped 8 pieces, which were ordered again.

**Wrong guess.** The three fixes were suspected. None of their lines is at fault, and 0.5.0 has both the borrowed epoch and the comparison. The seed was not played without them.

**Fix.** The pieces stay when the mark only returns to its own entry's epoch. Each must still follow the chain to be stored.

**Test.** Seed 28, whose story is the same up to the drop. There is no directed test.
