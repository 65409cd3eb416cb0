# Healing at the link's rate

## The problem

After 5 s cut off, new events were 2.9 s late however wide the link. A backlog waited two round trips
to start, began at twice the feed, and rose by an eighth a round. And in the simulator a live region
behind the same egress fell 1.8 to 3.9 s behind. It backed off from the loss like the flow that caused
it, and then won its share back at 6% a round.

The two aims pull apart. A queue holds 100 ms and Sydney's verdict takes 500, so any guess that is a
fifth too high overflows it.

## What was tried

Simulated, three replicas a region, 2 to 4 seeds. The egress has room for three feeds, Virginia is
live, and Sydney catches up.

| Try | Virginia's worst p99, ms | Kept |
|---|---|---|
| As it was | 2,720 to 3,721 | |
| Start at three times the feed and double; a live flow keeps 1.5 times its demand | 1,274 to 2,012 | With the rest |
| And drop all surplus on loss | 976 to 1,265 | No |
| The sender holds a backlog back when another region reports a queue | 404 to 872 | Yes |
| The same, halving for a round after any long queue | 378 to 406, but a link with half to spare often did not catch up in time | No |
| Start lower on a short link, and let only a doubling rate yield early | 269 to 345 | Yes |
| Keep the live rate for 1 s of overload | A real cap on the egress took 2.2 s to leave, against 1.6 | No |

Two ways of starting sooner were tried. Subscribing blindly whenever nobody was heard brought second
copies in 30 of 1,134 seeds. Keeping the old subscription open through the cut gains the same 0.5 s.

## Before and after

| New events after healing, s | Aim | 6137135 | Now |
|---|---|---|---|
| Simulated, 5 s cut, a link of five feeds | 2.25 | 3.3 | 2.1 |
| The same with no cap | about 1 | 3.3 | **1.6** |
| Simulated, 30 s cut, ten feeds | 4.3 | 8.9 | **4.6** |
| Real processes, 24 Mbit/s on links of 120; three runs, taking turns | 2.25 | 3.76, 3.74, 3.74 | 2.22, 2.27, 2.27 |

With real processes and an egress of 72 Mbit/s, Virginia's worst p99 was 657, 301 and 328 ms, against
350, 169 and 633. So that scene did not show the old fault. Sydney was live after **25.6**, 12.5 and
11.4 s, against 13.2, 13.6 and 12.0. The slow run is unexplained. The real runs were on a draft just
before f51dce72. Nothing was run at 150,000 events a second.

## Wrong guesses

| Guess | What happened |
|---|---|
| One window without pacing shows a live flow | A backlog's first window often looks so, and the flow then never yielded |
| Windows in which the sender yields can be read as usual | The rate fell to a third, and took 4 s to return |
| Another region's queue is worth yielding to every time | A thin link queues by itself, again and again, and every other link of that sender then never rose above its demand. Recovery seed 3180 was 22 s behind and growing, and 3309 took 52 s of the 11 allowed. Now a link whose own receiver saw no queue ignores alarms for 5 s. Of eight late seeds seven are in time, and 3309 takes 12 s |
| A second parity block is worth its budget | Later groups went without their first. With 0.5% loss, 8 of 8 seeds met 300 ms once first blocks came first, and 7 of 8 on a later draft |

## Still open

- A live region that is far away waits its own round trip for anything lost. Sydney was over 750 ms in
  about one seed of four, and once 2.4 s.
- Only the replica that sends the backlog can hold it back, so another replica's live flows rely on
  the receivers alone.

## A cut of five minutes

In the simulator, Sydney was cut off for 300 s from a feed of 200 kB/s, on a link of ten times that, between two regions of three. The floor is the backlog over the spare rate, which is 33 s if headers cost nothing. All its replicas had been under 1 s behind for a whole second after 43 s, in both of two seeds. That is 1.3 times the floor, and `HealingTest` allows twice. It was not run on real processes.
