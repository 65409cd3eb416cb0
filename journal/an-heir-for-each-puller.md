# An heir for each puller

## The problem

On 96 real hosts, deliveries were followed hop by hop. Changes of puller were 16% of the slowest 1%'s time in steady running, and 27% in the warm-up. Sydney's pullers changed 75 times in 145 s. Of 138 entries that waited over 300 ms at their sender, 128 were near a change. They waited 0.7 s at the median, and 3.6 s at most.

A planned change was a chain of waits, and the sender was idle through all of them:

| Wait | Length |
|---|---|
| The old puller learns its fence, and the new one's order reaches the sender | A round trip of 80 to 400 ms |
| Each step waits for its replica's next tick | Up to 50 ms, three times |
| The new puller calls each keeper that it hears late, which the old one usually is | Up to 3 s |
| It copies all that the old one has stored | As long as a starved host takes |

## Options

| Option | Outcome |
|---|---|
| The old puller sets its fence 0.6 s ahead, as for a change of parent, and tells the next where it is | Not built. It needs nothing of the sender. But the slow host carries the lane for 0.6 s more, and at a round trip of 400 ms it has only 200 ms to pass the word on |
| The standby subscribes unasked, and the sender cuts the old puller off | Not built. An old puller that has yet to hear of this subscribes again, here or in another region, and the lane comes twice. No one sender can prevent that |
| The old puller drops its claim at once, and only forwards pieces | Not built. A keeper of 0.8.0 would take the free lane after 1 s, and fetch what is still on its way |
| **The old puller stops as before, and names its heir and its subscription. The sender starts the heir at that subscription's fence** | Chosen |

The chosen design does wait for one status from the old puller. Entries that the sender holds meanwhile would have waited for the same host anyway.

Three things kept it small:

- The heir need not learn where it starts. It asks from its own mark, and the sender passes what lies before the fence, as it does what is lost. The heir requests no holes until it has all that its predecessor had.
- The heir's order carries "stop now" in the old field. A sender of 0.8.0 skips the new field and obeys that, and so does a sender that has forgotten the subscription. So there is no feature level and no negotiation.
- The old puller keeps its claim until it is owed nothing, so there is still one puller at a time.

A replica now also ticks as soon as a neighbour's claim changes, and an heir calls no late keepers.

## Results

The simulator, with a round trip of 400 ms and 300 kB/s. Each figure is the worst lag of the other keepers in ms, for seeds 1 to 6. It is about 515 when calm.

| The old puller | Before | With an heir |
|---|---|---|
| Is stopping | 839, 885, 820, 919, 890, 869 | 513, 519, 514, 513, 553, 513 |
| Runs a quarter of the time | 914, 973, 993, 914, 942, 1043 | 602, 532, 564, 569, 553, 546 |
| The same, and loses 15% of its datagrams | 1596, 1540, 1761, 1661, 1911, 1546 | 1646, 1290, 1561, 1611, 1811, 1412 |

Real processes on a saturated machine, with three replicas in Lisbon and three in Sydney. Sydney's were stopped in turn, one run for each row. Each figure is the slowest delivery at the other two, in ms. No run counted a repeated byte.

| Replicas | Calm | While each stops |
|---|---|---|
| With no heirs | 397 | 661, 713, 647 |
| With heirs | 374 | 337, 310, 279 |
| The senders are of 0.8.0 | 321 | 597, 685, 626 |
| One of Sydney's is of 0.8.0 | 411 | 597, 624, 593 |
| Two of Sydney's are of 0.8.0 | 329 | 727, 630, 985 |

On 96 real hosts, one run of each. These hosts were far quieter than those that showed the problem, and the new build has other changes too. The cold start, the cut and the heal are left out.

| | 0.8.0 | With heirs |
|---|---|---|
| Changes of puller | 24 | 43 |
| Traced entries that waited over 300 ms at their sender, near a change | 22 | 3 |
| The longest such wait | 529 ms | 550 ms |
| Share of the slowest 1%'s time | 2% | 1% |

The three waits were not traced to a cause. An earlier run switched heirs on and off in turns, but no puller changed while they were off.

## Why pullers change

That earlier run counted Sydney's 36 resignations by their cause. An heir took over in 34.

| The puller was | Times | When |
|---|---|---|
| Sick | 18 | Mostly as ten hosts were starved |
| Fit | 16 | 6 as the trial switched a rule of placement. 6 more came within 5 s of the starving, since several sick hosts' lanes had gone to one standby |
| Without a source | 2 | As the cut began |

The guess was that lanes mostly go back to a preferred host that has got well. Few of these did. A switch that let a fit puller of two lanes keep both showed no difference on such quiet hosts. That rule is now part of [placement](../design/health.md#placement) in large regions.

Changes did not become fewer. Placement now also takes pulls from leaders and from hosts that are short of time, which is probably why there were 43.

## What it costs, and what is left

- A status and an order each have one more trailing field. The server grew by about 240 lines.
- A puller that loses datagrams gains little. What it loses while it resigns is requested only once it has finished.
- A change in the middle of a backlog delays its end by 0.8 to 1.5 s in the simulator, where the whole takes 2.7 s.
- Regions that are fed through the old puller still pause while they find the new one.
- It cures none of the known second copies. Those come from two pullers that cannot hear each other. A sender that served only one of them would leave the other unfed.

## What went wrong

- The change redrew the simulator's worlds, and two tests of health failed. The fault was older: a pause of 300 ms that began late in a beat was counted short, at 4 of 20 moments tried. It is now counted whole.
- `HandoffTest.anOrderThatCrossesAParentsWakingIsRefused` took an order to arrive 240 ms before it is accepted. In a later world the gap was 288 ms, so the test mistook the second order for the first. It now times the order itself, with the same margins, and still catches its mutant.
- A mutant that sends the heir everything again seemed to survive. It had failed in its test's set-up, which the runner does not count.
