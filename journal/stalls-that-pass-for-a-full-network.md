# Stalls that pass for a full network

## The problem

Four runs of `surge.yaml` on one region of 40 were meant to try the mended doors and the count of lanes. Their hosts were the noisiest that we have had: other tenants took 0.15 to 0.4 core from the median one, and over 2 from the worst.

In the first run, 15 replicas logged that they were [holding viewers back](room-for-peers.md). The latest replica of nearly every phase was one of them. One held back for 68 s and had a p99 of 6 s, while the median replica had 0.7 s and it was neither starved nor sick. The five-region run had logged the same 21 times, and we had not followed that up.

A host that stalls resends packets that had arrived, and so do its neighbours' and viewers' connections to it. Among 39 neighbours, some link has always had a resend lately, so the guard of `NearLosses` was always open. Each spell cut the limit and slowed its rise.

`FullNetworkTest` then showed it. With a stall of 0.2 to 0.5 s every 2 or 3 s, on a network with three times the room needed, viewers were 33 s behind after a minute, and still falling back.

## The runs

Each column is one run on the same hosts, in this order. Times are the worst 5 s, in seconds. The noise differed from run to run, so only large differences mean anything.

| | Four lanes | Eight | Eight, with resends never counted | Eight, with a quicker rise |
|---|---|---|---|---|
| Cold; warm-up | 3.6; 10.5 | 3.3; 5.3 | 2.4; 4.6 | 2.9; 5.9 |
| Refused in those | 29,600 | 7,572 | 0 | 16,333 |
| Calm | 2.4 | 0.87 | 0.91 | 4.5, spoiled by the generator |
| The median replica's cores then | 1.04 | 1.00 | 0.98 | 1.01 |
| 99.9% of a storm is back | 6.2 | 14.4 | 7.6 | 6.4 |
| A burst of 2.5 times; refused | 4.2; 173,509 | 5.1; 302,854 | 5.1; 188,131 | 5.1; 109,019 |
| The 10 s after it | 7.6 | 10.4 | **1.7** | 4.3 |
| Ten hosts starved | 10.3 | 5.8 | **0.93** | 3.7 |
| Viewers dropped then | 33,576 | 56,997 | **500** | 32,936 |
| Cores stolen from the median host then | 0.24 | 0.41 | 0.16 | 0.20 |
| 13 die; refused | 3.6; 55,094 | 3.0; 324 | 4.6; 40,257 | 8.2; 101,036 |

All four had the doors' first mend, and the last two its second. Four lanes gained nothing that shows through this noise, so large regions keep eight.

## Options

| Option | Verdict |
|---|---|
| Never count resends | The best run, but a full network outside the host would again cause elections |
| Rise quickly while the host lately sent more without loss | Kept. In the model viewers are level after the third stall. It was not enough on real hosts. Its price: a network that shrinks to a third loses 3 to 4% of packets for 20 s more |
| Count resends only while a third of the neighbours' links have them | It misses the host's own stalls. Not built |
| Ignore resends while time is stolen | It misses neighbours' and viewers' stalls, and needs a threshold that we had no data for. Not built |
| **Hold back only viewers who get twice their usual rate** | Chosen. It asks whether the viewers can be the cause, whatever made the losses. Losses wear the usual rate down, so a network that fills slowly is still protected, 7 s or more later |

With both, the hot topic on a full network failed none of a quiet project's 512 publishes, with no election. The large event under CUBIC took 18 s, and nobody reconnected. Each ran once.

On the same hosts, `noisy.yaml` then had a replica that was holding back among the six latest in three phases of eleven. In the three earlier runs with pacing it was 27 of 30. On five regions it [still happened](where-the-time-goes.md#the-final-design-on-five-regions), mostly on hosts that had lost one or two cores: lasting losses wear the usual rate down.

## What else these runs showed

**All four failed their check,** with 131, 7, 1,022 and 33,083 subscriptions behind at the end. The last two waited 10 s for them, and the first two 30. [Those viewers were still dialling](bugs/viewers-ended-behind.md).

**The control was lost.** Runs were chained on each host, and a load host's `play` ends before the conductor does. So it joined the run that was ending, and missed the next. `play` now ignores a start that is past.
