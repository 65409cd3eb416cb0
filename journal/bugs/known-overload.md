# Past its capacity a home refuses late, or is slow to be well again

**Open.** The marked test is `HeavySeedsTest.aHomeOfFiveIsWellSoonAfterAnOverload`.

**Found by** a model recording three replicas that shared one core, and by `overload` seeds.

**On real processes** it passed one run of two. In the other, 415 of 10,623 refusals took over 1 s, up to 3.9 s, and 41 of a quiet project's 350 publishes failed. Other load shared the machine. That was not traced.

**In the simulator** 2 of 72 seeds failed, both with five replicas, one project, and 3.8 times the capacity.

- Seed 128 had [uneven leaders](uneven-leaders.md).
- In seed 115 the 64 topics fall unevenly on the lanes, so that the calm load takes 55% of one host's egress. Retries keep that host full. When the overload ends, five doors each open a window of over 1 MB, and its queue makes answers late for another second or two. A door knows only the home, and not the lane. No fix was tried.
