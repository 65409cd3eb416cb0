# Doors on busy hosts

[The design notes](../design/overload.md#the-door) describe what was built. It follows [leaders report their queue](leaders-report-their-queue.md).

## The problem

[On five regions](reading-the-second-five-region-run.md#refusals), five of Lisbon's forty doors refused 430,000 publishes in and after a burst that the home could carry. A cold start refused 292,000.

The suspect was an overloaded door's small floor. That was only half of it. A door's window is `floor + rate × (base + slack)`, so its rate settles at `floor / (answer − base − slack)`. On those hosts an answer took hundreds of milliseconds at any load, in waits for processors, and leaders report such waits as queued. So the base and the slack were far too short, and the floor alone set the rate. A calm door got by on its larger floor and its excuses. One that had refused once lost both. Its quick refusals then drew more of the pools' requests, so it counted as flooded for good.

## The model

`ModelHome` now has pools of connections, and waits that do not depend on the load and vary by lane and by the second. With 40 doors it shows the fault: some doors refuse most of what they get, the rest nothing, and that outlasts the burst.

| `JitterTest`, refused | Before | After |
|---|---|---|
| A burst of 85,000 at 2.5 times the usual load, in five scenes | 18,000 to 46,000 | 0 |
| 20,000 at the usual load, from 10 s after a slow start, in three | 6,200 to 13,500 | 0 |
| 34,000 at a burst's rate, from 5 s after a flood, in three | 25,000 to 29,000 | 0 |
| The same beside a quiet project, with answers of half a second | 30,000 | Hundreds. It is marked |

The price is that a flood on such hosts slows a quiet project more. Its median of 275 ms stayed near that before, and now rises to about 360.

## What was tried

Each figure is of one or two seeds. "Just past" is the median answer of three doors at 1.05 times the capacity, which must stay under 1 s. It was 860 ms.

| Rule | Busy hosts | Just past |
|---|---|---|
| The calm floor when overloaded | Still up to 50,000 refused in the burst | 1,479 ms |
| Slack from the mean queue, learned while calm | None in the burst, but doors stay stuck after a slow start | 750 to 1,900 ms |
| Slack from the mean less the quickest answer, learned at all times | Doors recover too | 200 to 2,400 ms, by luck of the constants |
| The same, less the quickest's queue twice | Stuck again after a flood | 171 ms |
| **The mean queue, counted only while it does not stand** | Doors recover | 170 to 410 ms in eight seeds |

- A queue's spread grows with its length, by about a third. Any multiple that covers busy hosts therefore feeds on itself, unless a standing queue counts for nothing.
- The 860 ms had been luck too. The usual rate crept up to the capacity, and each dip below it was then excused. It now stops at three quarters while a queue stands. By itself, that gave 200 to 470 ms in eight seeds.
- With a limit of 700 ms on that slack, hosts whose answers take 800 ms stayed stuck. The limit is 1.4 s.
- Beside a quiet project, the whole of that slack made the quiet one three times slower, and half of it twice. So a flood gets over 350 ms only if it had so much before.
- Forty doors just past the capacity still answer in 1.2 to 1.9 s, against 1.9 to 2.3 before.

## A burst on one link

A link's queue held a publish until its deadline of 3 s. The old limit of 1 s was put back, and failed all three of `SpikeTest`'s scenes: it refused, at 1.02 to 1.35 s, what would have been stored. A limit of 700 ms from the request's reading passed but for the far scene, and would refuse in any stall.

Instead a link now measures its rate in 0.6 s, and then refuses at once those of a heavy project's young publishes that would miss their deadline. So it refuses little that it would have carried. A link that stalls, or carries under ten requests a second, still refuses at the deadline.

## On real processes

**A region of 40, on very noisy hosts,** ran the first version of this once, with eight lanes. Its cold start refused nothing and its warm-up 7,572. The burst still refused 302,854, at 13 doors. But acknowledgements then took 2 to 3.7 s at p99, and all doors stopped refusing for 5 s in the middle, when the hosts were quicker. So doors now recover. While the home is that slow, the refusals still fall unevenly.

The rest ran on seven cores of a busy machine.

`bench/publishing/flood 3` ran twice for each build, in turns. Figures are the ordinary projects', and none of them was refused:

| Acknowledgement, 12 ms when calm | Before | After |
|---|---|---|
| p50 in the flood | 69; 58 ms | 88; 81 ms |
| p99 in the flood | 541; 385 ms | 299; 342 ms |
| p99 as a replica died | 1,286; 1,065 ms | 440; 350 ms |

A tester's scene moves three replicas onto one core and floods them. Two builds ran side by side each time. The first two figures under "After" are of the first version:

| | 8405e460 | Before | After |
|---|---|---|---|
| The flood's events stored, thousands | 315; 303; 333 | 202 | 304; 246; 402; 343 |
| A quiet project's publishes that failed, of about 480 | 4; 5; 5 | 9 | 0; 7; 0; 0 |
| Refusals that took over 1 s | 252; 98; 78 | 572 | 14; 212; 1; 40 |
| Runs that its checker passed | 2 of 3 | 1 of 1 | 3 of 4 |

The checker failed the last run for 22 late refusals, and does not count them all. So `known-overload` stays open.

Another tester's scene offers three replicas 2.5 times their capacity for 5 s. It asks for half of the capacity in time meanwhile, and for 99% of the usual load from 8 s after:

| Clients | Before | After |
|---|---|---|
| One request a connection | 85% and 100% | 93% and **98%, which fails**; 91% and 100% |
| Pipelined | Not run | 99% and 100% |

The miss was not traced, since that run kept no figures by the second. The other run was made to get them, and was well 5 s after the spike.
