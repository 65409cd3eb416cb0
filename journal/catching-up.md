# Catching up, and moving less

## The problem

At full scale, Sydney was still 73 s behind Lisbon a minute after a 60 s cut. Lanes also changed
route 18 times with no fault, and 58 to 82 times when links were capped.

We rebuilt this on an emulated network of real TCP: five regions of one replica, 1,500-byte packets,
250 Mbit/s and a 100 ms queue for each pair, and 67 Mbit/s from Lisbon in 4 KB events. Lag is the
replica's own figure, read four times a second; it is 0.43 s when calm. Two networks ran at once on
seven cores. The full-scale run was not repeated, and its rate of loss is not known, so these causes
are enough to explain it but are not proven to be its own.

## Causes

1. **CUBIC cannot carry a lane over a long link with a little loss.** A lane needs 290 packets in
   flight at 400 ms. With one loss in 10,000, `ss` showed the window fall from 737 to about 230 and
   stay there. Lisbon has the busiest lanes, and its link to Sydney is the longest.
2. **A catch-up looked like a full link.** A sender told an old backlog in steps of up to 4 s, so in
   most rounds it seemed to grow. And a new link was judged after about a second, in its slow start.
   Each move began another slow start, and lag rose for 20 s after healing even with no loss.
3. **A wait of 200 to 400 ms moved a lane.** One lost packet causes that, and the moves then took lag
   to over 4 s.
4. **A link that dropped many packets was closed as cut,** since its beat was dropped too.

Credit was the first guess. Three times a round's bytes in place of two changed nothing clear (one
run each, at 0.1% loss).

## What was tried

One run each unless there is a list. The catch-up follows a 60 s cut, at 0.01% loss.

| Try | Result | Kept |
|---|---|---|
| Read the backlog between its points, and lengthen rounds with it | Catch-up in 70 s with 22 changes: no better alone | With the rest |
| BBR whenever behind, with the old limits on waiting | Catch-up in 21 s with 26 changes. Calm got worse: 17 changes, and 5.2 s | No |
| Bear 0.7 to 1 s of waiting; BBR only while gaining slowly | Catch-up in 34 s with 1 change. Calm: none, and 1.1 s; without BBR, 3 and 2.8 s | Yes |
| The same with short rounds | 20 changes in the catch-up | No |
| Bear 0.5 to 0.7 s | Calm: no change, and 0.9 and 0.8 s | Yes |
| Wait longer before calling a strained link cut | False cuts on a capped link went from 6 to 0 and 0 | Yes |
| BBR on links that are really full, and rounds that follow the present backlog | Under an egress cap lag reached 5.6 and 10.9 s, against 4.3 | No |
| No BBR past 1% loss, and rounds that follow only the backlog that a lane came with | 4.8 and 6.0 s | Yes |

Several flows for each lane would also beat stray loss, but need a new peer format.

## Before and after

Before is e926733. Every run is shown. A starred one had a shorter warm-up, after which some lanes
were already on detours.

| | Before | After |
|---|---|---|
| Cut off for 60 s, then 0.01% loss: seconds until lag is under 1 s | 54*, 35 | 31, 25 |
| Its route changes | 36*, 35 | 8, 5 |
| The same at 0.1% loss, with three regions: lag after 70 s | 104* and 102 s, rising | 1.6 s |
| A calm minute at 0.01% loss: route changes | 10*, 10 | 0, 0 |
| Its worst lag | 4.5*, 4.2 s | 1.2, 1.1 s |
| 112 Mbit/s for 30 s, each link from the home capped at 70: changes in 50 s | 27*, 42, 34 | 25, 29 |
| Its worst lag | 8.4*, 8.6, 6.7 s | 5.3, 4.6 s |
| 134 Mbit/s for 40 s, one link capped at 100: changes in 65 s | 24*, 21 | 17, 12 |
| Its worst lag | 5.6*, 6.7 s | 6.6, 6.1 s |
| 24 Mbit/s, the home's egress capped at 35: changes; worst lag | 28; 4.3 s | 25, 25; **4.8, 6.0 s** |
| 16 Mbit/s, one link capped at half, 9,000-byte packets: seconds until lag is under 1 s | 4.0 to 5.1 (7 runs) | **5.1 to 5.9** (4 runs) |
| The same with 1,500-byte packets | 6.4 s | **7.4 s** |

The last rows are the price: a link that is really full is left up to a second later. We took it,
since a needless move ranks above latency. When all the home's links are full, about 24 changes are
needed, as three regions must move for each of eight lanes.

## Still open

- A sudden cap can stall a link and its beat together, before any strain shows. The link is then
  closed as cut, and what was on it is sent again. That happened in 6 of 48 runs at e926733 and in 6
  of 48 at 414301f: no sign of a change, though so few cannot rule out a doubling. The builds took
  turns, three networks at once, each with three regions of one replica and 16 Mbit/s from Lisbon.
  Its link to Sydney was capped for 9 s of load.

  | Cap, and bytes in a packet | Runs of 12 with a false cut, before | After |
  |---|---|---|
  | A quarter of the feed, 9,000 | 3 | 3 |
  | A quarter, 1,500 | 2 | 0 |
  | Half, 9,000 | 0 | 1 |
  | Half, 1,500 | 1 | 2 |
  | Lanes that left as "went silent", in all 48 | 31 | 26 |

  In all 96 runs, each region's counts of events received and admitted equalled the number
  published. But those counters miss what arrives for a closed link. Bytes were counted in the last
  48 runs, and the three with a false cut brought Sydney 0.4 to 0.7 MB more than like runs without.
  At a quarter, lag was still over 1 s after the 9 s in 3 of 24 runs before, and in 12 of 24 after.

  We tried waiting longer when the parent is heard on another link after its beat was due. A real
  one-way cut looks like that too: lanes moved after 2.5 to 3.8 s, against 1.4 to 1.7 s (three runs
  each). So the rule was dropped, and not tried against caps.
- About 25 s into a cap, lag sometimes rises again to 5 or 6 s, before and after. The time fits the
  trials, whose padding may fill a link that other lanes still use. We did not confirm that.
- No run had a region of 40, TLS, or a replica that was refused BBR.
