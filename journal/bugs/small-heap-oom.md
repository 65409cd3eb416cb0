# Buffers of a fixed size end a process with a small heap

**Found by** a model reading the code for heap that no budget counts. Another then tried each place on real processes.

| Scene | Before | Cause | Fix | After |
|---|---|---|---|---|
| Five homes publish small events to 3,000 topics each; a heap of 128 MiB | `OutOfMemoryError` after 1.3 million events | Each of 40 lanes grows a run of 4 MiB | Runs are shorter on a small heap | 4.6 million events, and no full collection |
| Half-sent publishes of 900 kB; eight cores and 128 MiB | `OutOfMemoryError` at the 95th | Each of 12 threads had room for 8 MiB, whatever the heap | A thread for each 64 MiB | It outlived 600 |
| A disk's writes hang while four other homes publish; 96 MiB | It stayed up, with 114 full collections | Each lane's window was at least 2 MiB | Windows take a quarter of the heap together | 49 full collections, with 54 MiB live |
| Two gateways resume 600,000 subscriptions; 48 MiB on their replica | It stayed up, with 34 full collections | A million reads could wait for each link | Past a total they are taken up at once, so the rest wait in the link | 10 full collections, with 26 MiB live |
| Small pages that each keep a dictionary of 16 KiB | Not tried: it needs over 128 dictionaries in use | They were not counted | The replica counts them with its pages. A gateway reads a page again if they pass 8 MiB | |

The replay threads' cache and their budget for pages follow the heap too, and so do copies from a neighbour and snapshots.

**Wrong guess.** A disk whose fsyncs hang fills no window, since other homes' lanes go on into the page cache. The writes must hang.

**Not chosen.** Credit between a gateway and its replica could count dictionaries, but both ends must work it out alike, and 0.4.0 does not.

**What was left.** Each budget was then a part of the heap, but [the parts added up to more than the whole](budgets-have-no-total.md). An entry is held whole even if it is larger than its lane's window.

**Tests.** The three classes named `SmallHeapTest`, `KeptBytesTest.manyCoresDoNotMultiplyWhatHalfSentRequestsMayTakeOfASmallHeap`, and the case with many cores in `held-bytes.test.ts`. Each Java test of a fix has been seen to fail without it. The simulator's random faults on small heaps, and its region with 512 MiB, test no fix: they check that smaller windows break nothing.

**Cost.** Under 512 MiB the port may use fewer cores. With five regions, runs are shorter under 2.8 GiB, so a replay reads more files, and windows may be smaller under 1 GiB. None of that was timed.
