# A relay that the receiver drives

A lane used to be one TCP flow. Timed from the moment of a fault, a busy feed was 2 to 18 s late:
what sat in a full link was stuck there, the fence waited for it, the new link started slowly, and
one lost packet in 200 stopped the flow. [Choosing a parent](choosing-a-parent.md) and
[catching up](catching-up.md) tell how 72 time constants tried to guess around that. The last commit
with that relay is a8e2edc.

The plan was to let no link own data, with a horizon in the lane's time as the fence, and one plan
for the region shared among its pullers. The first part stands. The other two were not built.

## No horizon

The horizon lets a new parent start before the old one has said where it stopped. But "I will not
send this" reaches the puller no later than "I sent this and you lack it" does, and either costs one
round trip to the detour: 200 + 100 of queue + 330 ms. So stopping first is no slower than the repair
that a fault needs anyway. The parent therefore sets the fence and says where, and only a planned
move sets it ahead. That also removes the three traces that broke the simpler horizon rules, since
no grant can be lost and nothing is rewound.

The loop check needed a bound on what a puller can still get from its old parent. Here the puller
imposes it on itself: it stores nothing past the start of a subscription that has not been accepted.
The first version let that start slip below the bound, when a hole touched the tail. The simulator
showed a cycle in 1 of its first 60 seeds.

## No plan for the region

Moving whole lanes needs a plan, or all eight leave a full link together and come back together.
Instead a parent with no room skips a share, and the skipped bytes are holes like any other. Every
lane then uses both links, at whatever rates their receivers grant. For a full egress, "the nearest
region stays" replaces the stripes.

The price is in two capped paths. All lanes first move to the detour, find it full a round trip
later, and only then share. A plan that knew both capacities would not, but nothing knows the
detour's until it has been filled.

## The rate

Simulated, 3 replicas a region, a feed of 1 MB/s unless said. Worst 5 s, p99.

| Control | Only link full: dropped | Two capped paths | Egress at half of fan-out |
|---|---|---|---|
| Cut to 0.9 of delivered, rise by up to a quarter a round | | 9.2 s | 7.0 s |
| The same, averaged over a round, doubling while below the feed (d68babc) | 6.9% | 2.2 s | 4.0 s |
| Steer towards a short queue | 0.2 to 1.7% | 2.2 s | 2.6 s |
| And meter requests; the parent sends holes as it gets them | | 3.4 s; 1.8 s at 3 MB/s | 1.9 s |
| And take turns on a full link | 1 to 2.3% | 2.1 to 2.4 s; 1.7 s at 3 MB/s | 1.5 s |

The load changed from even bursts to random arrivals between the third row and the fourth.

A catch-up that rose by a fixed share of its rate overflowed a queue that a live region shared. Nine
rules were tried in the simulator, on three or four seeds each; these four show the trade.

| The rise above demand | The live region's p99, ms | Catching up, s |
|---|---|---|
| A fixed share | 142 to 389 | 9.6 |
| Three quarters of that | 155 to 422 | 9.6 to 9.7 |
| Half of it, once the link has been full | 125 to 140 | 9.7 to over 10 |
| Scaled by demand over rate (chosen) | 110 to 166 | 9.6 to just under 10 |

## With parity and without

Both were built; 2830382 has none. On real processes, with 48 Mbit/s on an only link that loses 0.5%,
six runs each:

| | Worst 5 s p99, ms | Bytes, against the feed | Calm p99, ms |
|---|---|---|---|
| Without | 712 to 947 | not recorded | 218, 224 |
| With | 224 to 246, and once 465 | 1.37; 1.23 with no loss | 229, 229 |

The whole cluster's CPU varied more between runs (2.6 to 5 cores) than between the two.

## Wrong guesses

| Guess | What happened |
|---|---|
| Count loss as the gap between the highest number and the datagrams received | 10 ms of jitter looked like severe loss. Now only what is given up counts |
| Charge control messages to the rate | On a 50 kB/s link they ran up a debt, and no data went at all |
| A sender can drop a request that has waited 250 ms | The oldest bytes then queued behind newer ones elsewhere: 3.1 s for two capped paths. The puller now asks only for what a link can send at once |
| Live lanes should always go first | On a full link one lane fell behind for good, 5 to 6.6 s, while the others stayed fresh |
| A region can say how far behind it is from its lag | Far regions looked healthier than near ones, and lanes followed their own descendants. The puller now compares the lanes' clocks in the adverts |
| Two parity blocks for every group | With 8,400-byte datagrams a thin feed's parity was as large as its data. Hence the budget |
| Parity can wait until loss is seen | By arithmetic: the first round trip of 0.5% loss is 9 packets, which delays a twelfth of a 5 s window. So some is always sent |
| Any long queue means a full link | A starved process made lanes move. Only a growing one counts |
| A standby can remember that it was outranked | It then waited 3 s after its puller died |
| A limit need rise only while it is pressed on | A thin flow of publishes kept 10 kB/s long after the cap had gone, and got 429 |
| A fast beat can simply stop when a lane goes quiet | The puller took that for a cut, and some pieces came twice |
