# One region's catching up makes the others late (partly fixed)

**Found by** the audit, and by a model that recorded clients' requests.

**How it shows.** A region returns from a cut while the home's egress is capped, and the others are 3 s late.

**Cause.** Traced in the simulator, with an egress of 1.5 MB/s and a feed of 0.6.

1. Each flow to the returning region starts its backlog at about 1 MB/s, though the plan already knows the egress as nearly full. The queue overflows within 0.25 s, before any receiver's report can act.
2. The live flows lose most of their datagrams, and their rates fall from 140 kB/s to between 12 and 35.
3. They take 2 to 3 s to win that back.

**What was tried.**

| Try | The others' worst lag, ms |
|---|---|
| As it is | 2,950 to 3,400 |
| Where the plan knows the egress as tight, a backlog on a link with no limit starts by yielding | 3,412. The flows still had limits of 1 MB/s from before the cut |
| Every backlog there starts at its feeds' rate | 1,819 |
| And so do answers to requests for old entries | 1,600 |

The limit is 1,250. What was left came with the planner's moves of live lanes. In the last try the returning region also fell further behind for 5 s, since each yield lowered its rates again. So none of it was kept.

## A ceiling at the sender

A second trace showed that the live lanes stand still for as long as the egress overflows, whatever their rates, since their repairs are dropped too. So the backlog itself must give way, and only its sender hears the nearer regions' reports in time.

| Try, in the same scene | The others' worst lag, ms | The returning region is live after, s |
|---|---|---|
| As it was | 3,057 | 8 |
| Live flows keep 1.3, 2 or 3 times their feeds' rate for 4 s after a region returns | 2,777 to 2,853 | 6 to 8 |
| Twice, and the backlog starts at its feeds' rate and doubles each second | 1,383 | 9 |
| [That ceiling, cut by each report of a queue](../../design/relay.md#links), and nothing for live flows. **Kept** | 442 | 10 |
| The same, telling the receiver that its grant holds nothing back | 1,524 | 9 |
| A ceiling that lasts for the whole backlog, with no rising floor, cut for as long as a queue stands | 442 | 11; after a cut of 20 s, 21 in place of 13 |

On real processes, with one run each on five shared cores, the others were up to 4.9 s late before, 2.7 s with the ceiling that was kept, and 2.0 s with the last. With either, the first 3 s are on time. What is left comes later, and the planner moves live lanes meanwhile, some of them behind the returning region.

## Keeping live lanes still

Eight draws of the marked scene, with turns of 2 ms, gave the others a worst lag of 1,524 ms on average, and two were under the limit.

| Try | Average, ms | Under the limit |
|---|---|---|
| No live lane moves while another region is over 2 s behind | 1,519 | 2 |
| No lane moves behind a parent that is over 2 s behind, and 1 s more than itself | The same in every draw | 2 |

So the planner's moves are not the cause, and neither was kept. In a traced draw, live feeds with their parity and control messages already took about four fifths of each egress. The backlog overflowed the two relaying regions' within a second. Live pullers then asked the home for what they had lost, and overflowed that too.

## A slower return

Eight draws of the marked scene, with turns of 1 ms. The first row has six.

| Try | The others' worst lag: median, ms | The returning region is live after, s |
|---|---|---|
| As it is | 1,385 | 12.5 to 16.5 |
| The ceiling and its floor grow less than half as fast | 793 | 16 to over 20 |
| For 15 s the returning region asks no second region for a share of its backlog | 716 | 18 to over 20 |
| The same, unless its parent's link is full | 1,159 | 14 to over 20 |

Each flow has its own ceiling, so a puller gets round it by asking more regions. The third try meets the limit, but it slowed four of five `recovery` seeds, and made one of them late. None was kept. A cure needs one budget for each egress.

## A ceiling from the plan

Each flow's ceiling was also held to the tightest known egress's capacity over its planned load, or to 1.25 if that is more. Five draws of the marked scene:

| Try | The others' worst lag, ms |
|---|---|
| As it is | 1,339; 1,349; 1,524; 1,705; 2,410 |
| With the plan's ceiling | 786; 1,014; 1,213; 1,321; 2,234 |

The median is just under the limit, and two draws still miss it. Its cost to the returning region and to `recovery` seeds was not measured, so it was not kept. It is the best lead so far.

With [the new pace](../a-step-for-the-quickest-answer.md), one run on four shared cores had the others 4.0 s late, and 1.1 s with no cut. No further cure was tried.

**Cost** of the ceiling that was kept. The returning region is live a second or two later where an egress has a known limit. The 18 `recovery` seeds that passed both before and after used 46% of their time allowed, on average, in place of 41%. Their draws shift with any change, so that is rough.

**Test.** `SharedEgressTest#theOtherRegionsStayLive`. `#alsoWithLessToSpare` is marked.
