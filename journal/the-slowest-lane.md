# A region is level when its slowest lane is

## The problem

A region of 40 real replicas took 20 s to clear the backlog of a 20 s cut, where its links needed 4.5 s. [That run](live-work-first.md#forty-real-replicas-the-goal-was-missed) had no metric for the pace, but its samples and logs show enough.

| Evidence | Reading |
|---|---|
| By the bytes that hosts received, the backlog moved at 2.2 times the feed in seconds 2 to 4, at 2.7 times in 5 to 7, and then ever slower | The tail is the trouble. Half of the time went on the last third of the bytes |
| In seconds 12 to 15, four replicas logged each column's lag. Some were level, one gained 3 s each second, and Lisbon's column 1 gained 0.4 | Pullers share unevenly |
| 0.5.0, with no pace, had received nearly all after 13 s. Its hosts were full until second 18 | The links were not the bound, and the pace held some lanes back |
| The mean replica took 1.23 cores, against 0.99 when calm. The compiler, the port and the core thread added 0.08, 0.07 and 0.03. Applying and slices added 0.05 together | A backlog is already cheap for each event. Larger pieces could gain little, and were not built |
| In seconds 1 and 2 the port took 0.5 core, and one host resent 12,000 TCP segments | Viewers' writes were not yet shared |

## Three causes

**The pace had a trap.** It learns the calm round trip while no backlog moves, which is during the cut, when the hosts are idle. Live work alone then misses the target. The pace learns anew only while a backlog takes under a third of the live rate, so it stops learning as soon as the lane is that fast. That predicts a gain of 0.5 s each second, which is what the stalest lanes made.

**The link's first overshoot dealt shares by chance.** A rate that doubles is 2.4 times what arrives when the first queue shows. One traced flow lost nine tenths of its datagrams in that round, and was left with 1.3 times its feed, while others kept 6 times theirs. It needed 5 s to rise again.

**Writes were shared only once a home's lag had fallen by 0.5 s.** That lag is the stalest lane's, so it falls late. Sharing now starts when the cut ends. Only a unit test shows this, since the simulator charges nothing for deliveries.

## What was tried

Simulated with four lanes of 500 kB/s, eight replicas in columns, a link of 5.8 feeds, turns of 2 ms and no judges. "Busy" hosts pause for 10 or 20 ms on average, and for a tenth of that during the cut. The floor is about 5 s. Each cell has the seconds until level, for three seeds.

| | 200 ms link | With a 20 ms buffer | 200 ms, busy | 60 ms, busy |
|---|---|---|---|---|
| As it was | 7.6, 7.0, 9.0 | 10.1, 11.2, 10.9 | 11.2, 9.0, 13.4 | 11.6, 9.3, 13.0 |
| Only a margin of 30 to 80 ms, the wider the slower the backlog | | | 11.5, 7.4, 9.1 | 7.2, 8.8, 6.0 |
| Only: a sole parent gives no request back | No change | No change | | |
| Only: a limited rate doubles after three clean rounds | 7.2, 6.9, 7.7 | 8.4, 9.4, 7.6 | | |
| That margin, and flows keep their shares through the overshoot | 6.2, 7.1, 7.9 | 7.4, 7.7, 10.3 | 6.7, 8.5, 6.2 | 7.5, 7.3, 6.7 |
| The same, with the margin bounded by the host's slack | | | 7.5, 11.3, 7.5 | 6.4, 7.7, 9.5 |
| **The same, bounded by three times the lateness of its ticks. Kept** | | | 7.2, 9.2, 6.5 | 7.5, 7.0, 6.2 |

- A wide margin for all failed on thin networks, where a publish took 709 ms of the 500 allowed. A longer queue there gains nothing. So the margin widens only on a host that waits for its processor.
- Slack counts only pauses of over 50 ms, so it missed hosts that are steadily a little late.
- The quicker rise was not kept. It would overshoot again behind a shared egress, and that was not tested.

## Forty real replicas again

One run each of fba52053, which has all of the above and other changes too. Lantern now had its cores to itself, so the gain is not this work's alone.

| | 8 lanes | 1 lane |
|---|---|---|
| Level after | 13 s | 20 s |
| Publishes refused meanwhile | 38,600 | About 20,000 a second. It also refused when calm |
| The backlog's best speed | 3.5 times the feed | About 3 times |
| What a puller sent, against the median host | Up to about 2 times | Up to 8 times |

**With eight lanes the refusals look like one lane's.** Every replica refused alike, the shortfall was one lane's rate, and the slowest answers rose steadily from 0.8 to 3.1 s before falling at once. A starved leader would explain that, but it was not identified. Steering the pace by the home's commit time was considered, and not built: replicas took 1.47 cores at 1.5 times the feed, and 1.5 at 3.4 times.

**With one lane the puller does too much.** It sends a whole home's backlog to nine keepers. [Two levels lost](spreading-in-a-region.md) for live traffic, so only a backlog takes them: three keepers pass it on to the rest (`CopyTree`). Simulated with ten keepers whose networks carry 2.5 times the puller's calm need, two seeds were level after 5.0 and 5.1 s, against 13.2 and 13.6. The first draft gained nothing, since it used only fit keepers, and after a cut nearly all count as unfed.

## Shares on a link that is far too thin

With a quarter of the room that they needed, two flows kept 31 and 10 kB/s for 20 s. Both had the longest target for the queue, so nothing evened them out. A flow with under half of its demand now adds 2% of what it lacks in each window. Over 40 seeds, the stalest lane's lag after 20 s fell from a median of 17.9 s to 17.7, and at worst from 19.4 to 18.9. A step of 4% did no better.

Repeating adverts once a second on such a link, in place of four times, changed nothing there (18.3 against 18.1 s, over 15 seeds), and was not kept.

## Loops and constants

No loop came or went. Eight named constants came.
