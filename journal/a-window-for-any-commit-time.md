# A window for any commit time

[The design notes](../design/overload.md) describe what was built. It replaces the window of [past the capacity](past-the-capacity.md).

## The problem

With fsyncs of 220 ms, [a spike of 3 s left most of the usual load refused](bugs/spike-on-slow-disks-lasts.md) for 96 s. The window believed a home's answers to take at most 550 ms with no queue. A slower home was allowed a little less each round than it had in flight, and the refusals kept the overload going. That had been patched twice, each time with a higher cap.

## The model

A door lets in `floor + rate × (base + slack)`. The rate is what the home stores for it, and the base is an answer's time with no queue. The first refusal begins an overload, in which the slack is shorter, and probes measure the base by holding the window below what the home can store. A calm door also allows for what a stalled home has fallen short. Nothing goes round the window. No part of it knows of lanes, beats or fsyncs.

## Why it is stable

Let an answer take `T0` with no queue, let the home store at most `C`, and write `L` for base + slack. A door with `W` in flight sees a rate of `W / T`, so its next window is `floor + W × L / T`.

1. While the home is not full, `T = T0`. If `L > T0` the window grows by the factor `L / T0`, less smoothing, until the home is full.
2. Once it is full, `T = ΣW / C`, and the windows settle at `T = L + doors × floor / C`. The floor also evens out the doors' shares.
3. So the only way to store too little is `L ≤ T0`. Answers are then not near the base, which means within a third of the slack. So a probe begins within four answers' time, and six later it sets the base to what it measured. Nothing caps that, and the slack is positive, so case 1 holds again.
4. The base may be too long. A probe's answers are then quicker than the base, and it halves the window until they stop getting quicker.
5. An overload cannot keep itself going for long: by 1 and 3 the door comes to store any load that the home can, and then refuses nothing.

All times are counted in answers, so the argument does not depend on the commit time. Two things do. The slack stops at 700 ms, because a publish must be written within 3 s, so past a base of about a second the window grows more slowly. And fsyncs of about a second fail for [another reason](bugs/slow-syncs-get-503.md).

**What is not proved** is that the base stays short behind many doors. One door cannot tell the others' queue from a slow home, so each may raise its base to the others' `L`. Each raise makes the next probe hold three times as long, which slows that and empties the queue in the model. With 40 doors on a home of 20 MB/s, answers still reached 1 to 2 s in a flood of two minutes. The old window reached 6 s there.

## Options

Each ran in front of a model of a home with group commit, as `ModelHome` now is: fsyncs of 2 to 500 ms, near and 400 ms away, 1 or 8 lanes, and 1 to 40 doors. Figures are from one seed. "Drift" is the median answer of 10 doors on a quick home, after two minutes at three times the capacity, with 8 lanes and with 1. "Worst" is the least that one door stored after the disks slowed down in a flood, over 23 fsync times, as a share of the usual load.

| Option | Drift, ms | Worst | Verdict |
|---|---|---|---|
| The old window | 350; 5,800 | | Refused 107,000 after floods had ended, in 40 scenes |
| A probe holds for one interval, then raises the base | 810; 3,350 | 85% | Drifts |
| The base may rise only by half, unless the rate has collapsed | 290; 270 | **12%** | Traps a door, as the bug did |
| All doors probe at the same moments of the wall clock | 350; 210 | 69% | Drifts again once clocks differ by a second, and lost two unit tests |
| Each raise triples the next hold (chosen) | 250; 430 | 65% | Refused 0 to 5,000 in those 40 scenes |
| The home tells the door its fsync time and round trip | Not run | Not run | Answers in a flood of 40 doors took 150 ms, against 400 to 550. See below |

The code of the second and third losers is in the commit "Keep two windows that lost". Later changes moved the chosen one's drift between 300 and 800 ms, so only large steps in that column mean much.

A base told by the home needs no probes, and cannot drift. It was not built, because it needs new fields on three links, and it misses slowness that nobody thought to report, such as starved hosts. It is the thing to try if drift shows on a real region.

## What failed, and my wrong guesses

- **That a probe which outlasts the interval sees every door hold back.** That is true only for the first. Later ones form a rolling wave, and the queue never empties.
- **Taking a silence for a longer base.** A larger batch makes a longer silence, which made a larger batch. With one lane, answers reached 30 s at 5% over the capacity. A stall now earns bytes, and teaches nothing.
- **Silence as the only sign of a stall.** On real processes answers trickled for 2 s, and 206 publishes were refused. A door now counts what the home has fallen short of its best rate.
- **Believing a probe's quickest step.** On real processes it read 372 ms where answers took 560, and the bug was back for 15 s.
- **Deleting the queue limit behind the doors.** It seemed to repeat the door's work. Without it, and with a floor of 128 KiB, 10 of about 32 `overload` seeds failed: a busy leader held every door's whole window, and the others idled. Putting it back mended three of eight that were run again. The floor of 256 KiB, counting a project's share as answers come too, and learning the base only under 32 KiB mended the six quiet-project and late-answer seeds that were run after that.
- **Half of a share as the mark of a light project.** At a door that stored little, a quiet project asked for about that much, and 3 of 32 new `overload` seeds refused it. Beside a project that asks for eight times as much, a whole share now counts. Those three then passed.
- **A first window of 512 KiB.** Three doors gave a home of 0.45 MB/s four seconds of work, which it refused late.
- **Learning the base only under 32 KiB.** Slow disks then gave too few samples, and a home stored 63% of its usual load in a spike. Taking every long answer under 128 KiB let a flood's first answers in, and ten doors drifted to 2.5 s. Such answers now count unless the door has been flooded since. Whether doors drift is that sensitive to how a flood begins.
- **Ending a probe on one near step.** A long hold has many steps, so one is lucky, and the base stayed at 46 ms where answers took 75. Probes then refused enough to keep the overload going for good. Steps are now smoothed. That seed was then well after 10.6 s, which still misses the 6.9 s that it is allowed.

## The sweep

`scripts/simulate 59000 40 spike` draws fsyncs of up to 400 ms, distances of up to 200 ms each way, one or three doors, and retries. It passed 34 seeds before the last two fixes above, and was not run whole again.

| Seeds | Failure |
|---|---|
| 59016, 59017 | From another region, a refusal took 1,012 and 1,082 ms |
| 59014 | The usual load was refused as it rose, from another region with answers of 1.3 s |
| 59025 | With fsyncs of 352 ms, it stored 65% of the usual load during the spike |
| 59036 | Well after 7.8 s. It passed on one later build |
| 59039 | As above |

So the argument holds for the mean, and noise in a few answers still costs seconds.

## Loops and constants

| | Before | After |
|---|---|---|
| The window's constants | 20 | 20, in four classes |
| The line's constants | 9 | 4 |
| The window's mutable fields | 29 | 25, of which 8 in `AdmissionWindow` |
| The line's mutable fields | 7 | 3 |
| Ways to estimate an answer's time | 4: quickest, distance, slowness, spread | 1 |
| Ways round the window | 3: a stall, a silence, light projects | 1: light projects |
| "Admit?" loops | 6 | 5 |

The line no longer judges stalls, silences or floods by itself, and is the window's queue. `ProposalQueueLimit`, `TopicThrottle`, `Brake` and `Turnstile` are unchanged. The last three are fixed budgets.

## Costs

- At first a flood got no shorter window for a quiet project's sake. That was a mistake: see below.
- A sudden load on a slow home is refused while the window grows, where 10 MB/s was presumed. In the model, 12 MB/s through one door with fsyncs of 220 ms lost about 7,000 publishes on both. From a cold start into an overload with answers of 1.8 s, the window needs most of a minute.
- At 5% over the capacity, a door goes in and out of overload, and answers take up to a second.
- A probe costs a far home 2 to 5% of its rate.

## A door that has had no answer

The first version gave such a door only its floor of 256 KiB. `GreedyClientsTest` then failed: a burst of 2.6 MB, well within its share, no longer passed whole while the home was slow to answer. The window is now 2.5 MiB until the first answer. That has a price. With 2.5 MiB, as with 4, a flood on a new door is refused after 1,286 ms, so `SuddenFloodTest` keeps the mark that it had in 0.5.0. No rule that meets both was found.

## A quiet project beside a flood

The test: three replicas, one project that offers 3 million events a second, and one that offers 100. Three runs of each build took turns on a machine that ran nothing else. The quiet project's p99 was 63, 49 and 78 ms on 0.5.0, and 110, 118 and 79 with this window. It waits in the queue that the flood keeps behind the door, and that queue had grown from 8 ms to 40.

Two rules were tried in the model, at ten times the capacity, with one door and eight lanes. Both apply only while a light project publishes and over twice the best rate is offered.

| The flood's window | Quiet p50; p99, fsyncs of 2 ms | Flood stored a second | The same with fsyncs of 220 ms |
|---|---|---|---|
| As anyone's | 58; 94 ms | 1,959 | 496 |
| As a retry's: half the slack, and no floor on top | 25; 76 | 1,952 | **178** |
| 40 ms less slack (chosen) | 38; 76 | 1,958 | 625 |

The first rule fails on slow disks, because the slack is what lets a window grow.

On real processes the chosen rule gave 93 ms against 113, and the flood stored 285,000 events a second against 340,000. That is one pair of runs. Other tenants took the machine's cores in the other two pairs, which gave 207 against 378 ms, and 237 against 230. So the gain is likely, and the figure is still above that of 0.5.0.

## The wait and the time inside add up

`overload` seed 2 answered 1% of its flood in 1,056 ms or more. Those answers had waited 400 to 700 ms in a calm line, and then spent 450 to 670 ms inside. One of the flood's first answers had raised that door's base from 27 to 234 ms, so its calm window held half a second of work. Its line grew slowly, and it was still calm 3.2 s into the flood.

The expected time inside now counts against a waiter's patience: together they may take 800 ms. A waiter still gets 250 ms, and a light project gets as long as before. A door with no waiters acts as it did. No other values were tried.

At first the rule held for every home. With fsyncs of 250 ms, the overload then began before the window had grown, and the home stored 79% of its usual load in a spike, where 80% is promised. So a home whose base is over 350 ms is exempt. Seeds 58200001 and 58200002 ran only before that change.

| | Before | After |
|---|---|---|
| Seed 2, p99 | 1,056 ms | 338 ms |
| Seeds 1 and 3, p99 | Not run | 322 and 260 ms |
| Seeds 58200001 and 58200002, p99 | 306 and 365 ms | 306 and 286 ms |
| Seed 58100006 | Passed | **Failed:** one refusal came 0.5 s after all should be well |
| A model home of 230 ms at 1.2 times its capacity, slowest answer | 1,025 ms | Under 900 ms |

The price is that any other home whose answers take over 100 ms refuses a long burst sooner.

Two weaknesses remain:

- A flood's first answers can still raise a calm door's base.
- A probe can set the base too short. In `SpikeTest`, with disks that slow down, one door had a base of 449 and then 388 ms where answers took about 600. Its window could hardly grow, its later probes held it down for seconds, and it was well only after 18 s. That case passes now, but only because the overload begins at another moment.
