# Planning the trees

Each puller used to choose its own parent: the quickest that was not behind or full. One link fault
cost 0.7 s. But with a home's egress at twice its feed, a 3 s outage left regions over 49 s late, and
falling further behind. After the outage every relay looked behind, so every region went back to the
home, which then sent four copies through room for two. No local rule can tell a full egress from a
full link, or a parent that is slow from one that is gaining. A patch that kept lanes away from the
home cured that case, and broke two of three random ones. [Choosing a parent](choosing-a-parent.md)
tells of the rules that are now gone; the last commit with them is 6137135.

So one replica now plans with the whole picture, over a local failover. The data path, the fence and
the loop check are as they were.

## How it was judged

`scripts/simulate FIRST COUNT recovery` caps links and egresses at random around planted trees, with
real packets, rate control and disks. It cuts a region off for 2 to 5 s, and in regions of three
kills a replica as it heals. A seed passes if every region is live within twice the backlog over the
spare rate, plus 5 s, with at most 6 moves a lane. Below, "late" counts the seeds that were not, and
"time" is the mean part of the allowed time that was used. Samples of 36 to 96 seeds move "late" by
two or three through chance alone.

## One planner, or five

Both were built. In 03a65e1 each home plans its own lanes alone: it counts only their bytes, and sees
the others' traffic as less room. That needs no choice of planner. Five busy homes, one replica a region:

| Room | Planner | In time | Over 6 moves | Time | Moves a lane |
|---|---|---|---|---|---|
| 1.5 to 3 times the feeds | One for all (fbe41fc) | 118 of 120 | 0 | 0.46 | 2.5 |
| | Five alone | 118 of 120 | 0 | 0.49 | 2.7 |
| 1.3 times | One for all | 88 of 100 | 1 | 0.62 | 4.0 |
| | Five alone | 78 of 100; one never recovered | 9 | 0.93 | 5.2 |

With room to spare they are alike. When it is short, one home's move changes what the others can
carry, and they chase each other. We kept the one planner. It also gives `lantern status` a true
capacity, where each of five knows only its share.

## What differs from the first sketch

| Sketched | Built | Why |
|---|---|---|
| Links that are full together, and level, share an egress | A queue on all of a region's links is its egress's | Control messages cross every link, so even an unused one shows that queue. It also works when one link carries everything |
| A standing plan, with a term and a number | Moves of the form "from this parent to that one" | A late plan then cannot undo a failover, and planners need no order |
| Stop improving at 85% | Use is free up to half, and then priced steeply | At 85% a 3 s backlog takes 17 s to clear |
| Try all 125 trees | Swap one edge at a time | One mechanism for any number of regions |
| Wait for reports after each move | Only the lane that moved waits | Loads come from the plan, not from measurement, so the rest can go on |

## What went wrong, in order

| Symptom | Cause | Change | Late |
|---|---|---|---|
| One lane 20 s behind for good, on links with room | Its parent skipped seconds of backlog, and the holes were all asked of a link of 60 kB/s. A request could not be taken back | The sender gives back what has waited 250 ms. A backlog is skipped only towards links that the plan leaves free | 7 of 36, then 1 |
| Regions still rushed to the home on healing | The home is heard before the tree has begun to flow, so for a moment it "has more" | That must last 2 s | |
| A link of 1,600 kB/s was found full at 730 | Rate control keeps queues short, and a short queue runs empty | A report counts by the square of its queue, and a slight dip for little | |
| A thin link was filled to 95%, to take a wide one from 75% to 72% | Prices were by the byte, but recovery takes as long as the fullest resource does | A thin resource is priced as if it were wide | 6 of 64, then 2 |
| Lanes kept moving after all were live | A lane of 10 events a second varies by 30% from one half second to the next | Rates are averaged over 3 s, unless the whole home has burst for two quarter seconds | |
| All lanes went back to a link that they had just left | Control messages kept it "full" at almost no goodput, and then idle lanes "refuted" that | A finding falls only while lanes use it, and a refuted one grows instead of vanishing | |
| With every egress capped, a burst went from region to region, three times | What has not been seen full has room | Once two egresses are known, the rest are guessed alike | |
| One heavy lane stayed 10 s behind, beside seven that were live | Its link was at 75%, and the plan knew only rates | A lane that gains slowly counts up to double | 6 of 72, then 4 |
| With no tree that fits, a lane moved 3.4 times a minute | Under overload any noise outweighs the price of a move | After 20 s of that, a lane moves at most every 30 s | |

## What did not help

| Tried | Result |
|---|---|
| A price for trying a link that has carried nothing yet: 0, 300, 800 ms | Late 1, 2 and 1 of 64 |
| Spreading load over unknown egresses: 0, 100, 300, 1,000 ms | Late 3, 2, 3 and 1 of 64. One home's capped egress went from 1.7 to 2.1 s, through the longer ways |
| No skipping at all | Time 0.62, against 0.53 with it |
| Leaving a growing delay to the planner | The plan waits in the same queue: 1.5 s of lag where the puller's own move gives 0.5 |

## The first second of a full egress

This is how it stood before [shedding](shedding-copies.md).

A home whose rate triples past its egress is 1.5 s late at worst in the simulator (the mean of eight
seeds), where the goal is 1.2. The plan is not what takes the time:

| Tried | ms |
|---|---|
| As built | 1,532 |
| Blame the egress on its first deep queue, without averaging | 1,530 |
| That, with twice as many rounds | 1,448 |
| Let a lane's other regions move while one is moving, and notice a burst in 300 ms | 1,522 |
| Ask the full egress for no holes once the lane has left it | 1,529 |

The egress drops half of all pieces for about 0.6 s, so every region stands still at its first hole.
Each link is then limited to the quarter that it delivered. The plan has emptied three of them 0.6 s
after the first queue, but the fourth takes another second to raise its rate fourfold. Telling a link
how much room the plan has made for it should help; we have not built that.

On real processes it is worse than in the simulator, and a burst is slower than before the planner
([figures](earlier-measurements.md#link-faults-in-030)). We suspected the rate that a live flow keeps, and ran
four builds side by side on 8-core machines. None stands out, so the cause lies elsewhere.

| Build | A capped egress, ms | A burst, ms |
|---|---|---|
| 8514bf98 | 2,046 | |
| 355c5421, before live flows kept a rate | 1,758, 1,899, 2,006 | 2,320 |
| No such rate while the link is full | 1,628, 1,893, 2,382 | 1,390, 1,678 |
| No flow counts as live | 1,308, 1,853, 3,171 | 1,371, 2,043 |

## Wrong guesses

- That one real run of 1,178 ms under a capped egress was typical. It was the best that we ever saw.
- That the planted room was what the test said. Control messages take 38 kB/s of each link between
  regions of one replica, and 85 kB/s between regions of three, even with no feed on it. Until the
  test allowed for that, its "1.5 times" was as little as 1.1 on thin links, and 10 of 72 seeds with
  regions of three were late.
- That a replica's reported lag could judge recovery. It counts the way back too, so a tree of three
  long links can report over a second while it is level. The test compares the lanes' clocks.
- That the relay would shrink. The rules that went were 150 lines, and the planner is 1,600.
