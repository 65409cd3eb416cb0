# With many links capped, a region catches up too late (partly fixed)

**Found by** `scripts/simulate` with `recovery`.

**How it showed.** Seed 15114002 was live after 9.0 s of the 8.3 allowed, and 15115023 after 22.5 s of 14.3. Both have three replicas a region, and cut off a busy home.

**Causes.** From a trace of each egress, flow and lane, twice a second.

1. The trees use up the room. In 15114002 they send two copies through the home's egress, which leaves half a feed's worth to spare for each, though a chain would leave four times as much. That is no trouble while all are live. But a backlog of 4 s then takes 8, and the planner did nothing about it: where every lane was behind, none counted for more, and lanes left only what was full at that moment.
2. The flows' shares are left to chance. They all start at once and overflow the egress. Under the queue that then stands, a share changes by a few percent a second. One flow had 90 kB/s for a lane of about 180 through 2.5 s, while others had twice their lanes' rate.
3. **Not mended.** Lanes are left on links that have little more room than control messages take, and holes are requested over such links, where they are lost again. One lane stood still for 3 s. That it waited for such a hole is read from the drops on those links, and was not proved.

**Fix.** A lane that is behind in every region counts for 1.4 times its rate, and lanes may then leave whatever is over 70% used. Where the plan has room for all feeds, a flow that is behind rises quickly to 1.3 times its feeds' rate.

**What was tried.** To save time these ran with turns of 4 ms and no judge, always with three replicas a region and the busiest home cut off. Each figure is the average share of the time allowed. One seed's share swings by 20 points or more with any change, so small differences mean nothing, and the best of ten tries flatters itself.

| Try | 6 seeds | 10 others | Late, of those 10 |
|---|---|---|---|
| As it was | 83% | 78% | 1 |
| A ceiling on the returning home's backlogs | 85% | | |
| The oldest lane of a flow goes first | 83% | | |
| The quick rise alone | 86% | | |
| Those three together | 91% | | |
| Resources have a price from 30% on, in place of 50% | 101% | | |
| A parent skips nothing unless its link is full | 100% | | |
| 1.4 times, for a lane that is behind in any region. It seemed to delay live regions | 77% | | |
| 1.4 times, for one that is behind in all | | 70% | 0 |
| 1.9 times | | 78% | 2 |
| 1.4 times, and the quick rise. **Kept** | | 63% | 0 |

Turns in proportion to each lane's rate had been tried before, and made six seeds of seven slower.

**Result.** 15114002 takes 93% of its time. 15115023 takes 18.3 s of 14.3, and is 2.3 s late before its cut. None of 52 new seeds from 47200001 on was late, and the slowest took 96% of its time. They ran without their overload part. So few cannot rule out a share of 5%.

**Cost.** More lanes may move while a home returns, other homes' too.

**Cause 3, tried and not kept.** While its parent would serve, a puller requested no hole over a link that the plan finds crowded. Seed 15115023 then took 19.8 s of 14.3. Without that, on the same build, it took 85% of its time. Each is one run, without the overload part. That pass may be the draw's luck, so the seed stays marked.

**Test.** `PlannerTest`, `RateControlTest`, and `HeavySeedsTest`, in which 15115023 is still marked.
