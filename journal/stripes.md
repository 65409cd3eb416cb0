# Striping a lane over several links

## The problem

Fewer lanes are the largest saving of processor time, but the planner moved only whole lanes. With two capped paths and one lane, no tree fits. The lane went whole to the detour, overflowed it, and lived on repairs. `two-caps` took 1.4 to 2.2 s, against 0.7 with eight lanes.

## Options

| Option | Verdict |
|---|---|
| Leave the lane where it is, and let the parent skip what does not fit | That exists. Each skipped byte is late by a repair, 0.65 s, for as long as the cap lasts |
| A second subscription, with the other half of the positions | Two fences, two verdicts and two loop checks, all through the puller's states. Not built |
| The puller names future entries, and asks another region for them | If the order is lost, both send them. Not built |
| The puller splits by its own grants | The plan would count the whole lane on one link, and go on advising moves. Not built |
| **The planner routes parts of the lane. The parent promises what it leaves, and the puller requests that ahead** | Chosen. A promise is eight numbers that only grow, so any message may be lost. What fails becomes an ordinary hole |

## Figures

`JAVA_OPTS=-Dlanes=N scripts/simulate 9001 COUNT strain two-caps`. Each is the p99 in ms of the first 5 s, and of the 5 s from the tenth on.

| Lanes | Whole lanes | With stripes |
|---|---|---|
| 8 | 676 to 791, and 266 to 279 | It is never split |
| 2 | 1,499 to 2,235 | 661, and 246 |
| 1 | 1,405 to 1,528 | 659 and 659, and 246 and 248 |

The left column has six seeds, and three for the later figure. The right has one seed and two. It was taken before the last two wrong turns below were mended, and `StripesTest` now holds two lanes under 800 and 300.

With the caps of `bench/regions/links`, 32 Mbit/s each, on one seed:

| | 8 lanes | 2 lanes |
|---|---|---|
| From calm | 857, and 270 | 670, and 252 |
| After a cut of 2 s | 5,794, and 3,604 | 4,839, and 2,590 |

`bench/regions/links two-caps` ran once for each build, on six cores, which were far too few: acknowledgements took 1.5 s before the fault began. Eight lanes took 3.0 s. Two took 14 s and were still falling behind, which led to the last of the wrong turns below. A second try, at a quarter of the load, did not finish in its time for either build. So **real processes have yet to show that stripes help**.

## What each step gained

One lane, seed 9001:

| | First 5 s | Later |
|---|---|---|
| Whole lanes | 1,405 | Not measured |
| Stripes | 1,275 | 1,073 |
| A helper gives back only what is overdue, and repairs leave room for stripes | 1,178 | 263 |
| A new stripe's first entries go as repairs, and a link that fits is given 3 s to drain | 659 | 248 |

With the time to drain and without the other half, seed 9002 took 860 ms, and with both 659.

## Wrong turns

- A helper at first gave back its whole queue when one entry was overdue, as it does with repairs. That included the next 0.3 s, so its link stood idle and everything came late.
- A new stripe was promised from the cursor on, and all of it was requested at once. Those requests stood behind later entries of older stripes, and then left in one burst that overflowed the detour.
- The planner moved six parts of eight where five was right. A moved lane takes its backlog along, but a stripe does not, so the link looked full for a second more.
- On a link of 50 kB/s, one stripe stayed behind and was late at every probe. Such links now keep no stripe.

- A lane with a backlog kept its stripes. Fixed shares do not follow what each link has room for, so after a cut of 2 s it was 5.2 s late ten seconds on, against 2.7 with no stripes at all. A lane that is over 1.5 s behind now asks for none.
- With room on the detour, the parent also skipped whatever had waited 25 ms, and over 1% of the events came as repairs. A source that sends stripes is now asked for more only while the parent's link is full.
- Small lanes were split too, on a link that seemed full for one round before its egress was blamed. In `SharedEgressTest` the live regions were then 2.1 s late, against 0.47 with whole lanes. Sparing senders with a known limit to their egress changed nothing, since none was known yet. A lane that would fit the link twice now stays whole.

## Limits that were per lane

A lane of a home of two carries four times the bytes. Its pull window, a copy's credit, what may wait to be applied and each read from disk were fixed, so a home's catch-up had a quarter of each. They now grow with the lane's share of its home.

`bench/regions/links healing`, with two lanes on those six cores, was over a second late for 14 s. Its control did not finish, so that shows no gain.

## A thin link that is the only way

One seed of 15 in `withNoWayRoundAThinLinkLagsAndIsNotCutOff` lagged 19.9 s of 20. The parent gave requests back after 250 ms, and sent new entries until they returned, so the oldest holes got half of the link. It now keeps them if the puller has offered no other way. The worst seed went from 19.9 s to 19.1, and the median from 17.8 to 17.9. A new puller's first burst still loses a second of the lane on such a link.

## How far from the limit

The floor for the first 5 s is one repair, about 0.63 s, and later the longer way, 225 ms. Both are within a tenth. What stands in the way of the first is that a hole is seen only when it reaches the far end.

Stripes cannot cross. Behind a full egress, eight lanes can each take another tree, and one lane has one tree.
