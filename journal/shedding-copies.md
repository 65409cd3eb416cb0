# Shedding copies, and probing the way back

## The problem

A cut costs the furthest region about 0.63 s: 100 ms of queue, 200 ms to see the hole, and 330 ms to fetch it from a
neighbour. A full egress has the same floor, and took 1.5 s in the simulator and 1.8 to 3.3 s on real processes.
The four copies shared the drops, so no region had anything to pass on. The planner knew at 0.9 s, and its advice, the
stop and the fence then crossed the longest link in turn. The home itself could have known at 0.3 s.

## Options

| | Result |
|---|---|
| The home decides alone whom to feed | An earlier trial reached 0.85 to 1.4 s, but sometimes never recovered. The home knows neither the trees nor the other links |
| The home's alarm only starts the plan | Not built alone. By arithmetic it saves 0.5 s, and the nearest region still gets half a copy until the others' stops arrive |
| The home ends subscriptions, and names the next parent | Not built. It makes a second owner of the trees, and each false alarm is a move |
| Pullers say beforehand whether they may be shed, and repairs feed them until a plan lands | Chosen |

The puller has what the home lacks: it hears the nearer region, knows its path, and has the plan's findings. Shedding is
only the skipping that a full link already used, taken to the whole lane. It lasts 3 s at most, so a wrong alarm costs
time and changes no tree.

- **It waits for drops.** A queue shows 0.12 s sooner. But a burst that only queues costs under 0.1 s, and shedding
  would make that 0.6. Once there are drops, that price has been paid.
- **Requests wait at the fallback.** Asking only for what it is known to have would add a round trip.
- **The copy that is kept ignores its grant for 1 s,** since its receiver has just seen half of it lost.
- **Shedding hides the queue from the planner,** so each link's worst report stands while it lasts.

These were built together, and none was timed by itself.

## Two full paths

Repairs alone hold the floor there. The planner then moved six lanes at once, each with a round trip of backlog, and
overflowed the detour. With one lane each second, four seeds gave 672 to 825 ms, but a link with a tenth of the room
still had three lanes after 10 s. One each half second gave 679 to 700 ms.

## Figures

`scripts/simulate 1 8 strain FAULT`, in ms:

| Fault | 40b89a5 | dd6448f |
|---|---|---|
| `egress` | 1,449 to 1,644 | 669 to 715, and 1,143 and 1,452 |
| `egress-burst` | 1,232 to 1,785 | 541 to 786 |
| `two-caps` | 1,446 to 2,269 | 669 to 716 |
| `half-cap` | 662 to 668 | 662 to 669 |
| `cut` | 527 to 545 | 519 to 552 |

At 19609c8 the same eight seeds of `egress` gave 669 to 699, so the two slow ones were not traced.

On real processes, in turns on a quiet machine of 32 cores, a full egress cost 1,520 to 1,596 ms at 2733247, and 709 to
753 at 9877f3c. With other clusters running beside it the figures were 2,270 to 3,033, and 1,689 to 3,045 at 19609c8.

## The way back

Only traffic could refute a finding, and the traffic had left. A finding was trusted for 60 s and then grew by itself,
so a healed egress was shown at 323 Mbit/s that it had never carried.

| Option | |
|---|---|
| Trust it for less, and let one lane try | Not built. While the cap lasts, each try delays that lane by 0.7 s and is two moves |
| Padding as a backlog, under rate control | Not built. It keeps the link full for seconds, which the planner reads as a reason to move more lanes |
| One burst of 40 ms, timed by the receiver | Chosen. Its harm is bounded whatever the load, and it gives a rate |

Fifteen seconds after a cap ends on a link of 100 ms, p99 on real processes fell from 264 to 283 ms to 117 to 119.

- One quick probe was not proof enough. A cap that came and went every 7 s drew the lanes back each time.
- A probe can be lost, or held up by TCP's window. At first that kept a finding for ever, so one that nothing confirms
  is now dropped after 60 s.
- A lane's moves were forgiven one a minute, which would keep it on a detour that costs only 40 ms. They are now
  forgiven when their cause ends.

## Rules deleted

The growth of doubt, the short trust while no plan fits, the idle lanes' share, and one wait after a cut heals.

Two more went and came back. Without the other wait, a long cut took 150 ms longer to clear. Without the pause once no
plan has fitted for 20 s, an overloaded region's eight lanes moved up to 46 times in two minutes.

## A thin link

With a cap of 50 kB/s and a free detour, publishes from the far end took 0.9 to 3 s. Their own direction had room, and
only the answers were lost. They now avoid a link whose way back the plan has found crowded, and take 0.44 s.
Avoiding it in both directions sometimes stored less when publishes needed two paths at once.

With no detour, events still get only 19 kB/s of the 50, between two regions of three with eight lanes:

| The rest | kB/s |
|---|---|
| Headers of control datagrams, ten a second on each of nine flows | 9.6 |
| Adverts and reports | 9.4 |
| Routes for publishes, and plans | 5.1 |
| Orders, progress and answers to requests | 3.1 |
| Headers of events | 2.2 |

To give events 80%, all that must fit in 10 kB/s. No one cut does it. It needs one flow for each pair of regions, or
polls and leases that slow down together. Neither was tried.
