# Turning a crowd away

## The problem

On 40 real hosts, 99.9% of a storm was back after 11.6 to 17.6 s. Each replica gets 3,300 returns. The samples of two runs of 58ba072e say where that went.

| | Eight lanes | Two lanes |
|---|---|---|
| Half were back after | 4.6 s | 3.6 s |
| The median replica was at its limit, 1.7 cores, for | 8 s, and nearly so for 4 more | 7 s |
| Its port's two threads had, meanwhile; before | 0.6 core; 0.28 | 0.7; 0.25 |
| Returns that timed out after 10 s, of 131,000 | 13,725 | 1,071 |
| 99.9% were back after | 17.6 s | 11.6 s |
| The generator's own part, at most | 0.5 s | 2.2 s |

So about 8 s is the wait in the lobby of an ordinary replica, which only cheaper returns can shorten. The rest is the slowest replicas, whose viewers waited 10 s, backed off, and began again. The old lobby sent only Chromium's WebSockets away, and the generator's did not look like them.

Those who stayed had a p99 of 1.3 s. The lobby gave way to live events only once they were 1 s late, so that is where they settled.

## Whom to refuse

| Option | Verdict |
|---|---|
| Whoever would wait over a fixed time | Not built. With 1 or 2 s, most of an even storm dials several times. With 5 s, a slow replica still ends 5 s after the rest |
| Whoever has waited 1 s | The same, and a spike gained only a quarter |
| Refuse, and stop if they only come back | Not built. Once every replica is over the limit, the slow one stops too |
| Whoever would start clearly sooner at most neighbours | Chosen. It costs one number in the heartbeat |

`RegionStormTest` is a model of that: a balancer that takes the emptier of two, paces that wander by 30%, late news, and a refusal that costs an eighth of a return. On one machine it took about a fiftieth. Each cell is the seconds until 99.9% have started, and the refusals for every 100 viewers.

| Replicas; returns a second | Least | Never refuse | First version | As built |
|---|---|---|---|---|
| 3 alike; 500 | 6.6 | 7.4; 0 | 7.6; 47 | 7.7; 13 |
| 40 alike; 500 | 6.6 | 7.7; 0 | 7.4; 22 | 7.3; 8 |
| 4, one at 0.3 of the pace; 500 | 8.0 | 21.0; 0 | 11.1; 119 | 9.1; 60 |
| 40, ten at 0.3; 1,200 | 3.3 | 10.1; 0 | 4.0; 40 | 4.3; 33 |
| 40, 19 at 0.4; 1,200 | 3.8 | 7.9; 0 | 5.8; 93 | 6.3; 85 |
| 40, ten at 0.05; 1,200 | 3.6 | 58.8; 0 | 15.0; 49 | 14.0; 43 |

In the last row, refusing is itself too much for the host. Only failing `/readyz` helps there. The test leaves out the last two rows, which miss its limit.

## On one machine

`bench/viewers/first-storm` ran four replicas, with 5,500 returns each, on a quiet machine, in turns. The control is the same commit with the old library, the old limit of 5 s, and no giving way. The generator now looks like Chromium, so the control refuses too.

| 99.9% of the first storm is back, s | Control | As built |
|---|---|---|
| Two cores each | 5.4, 5.0, 4.6 | 4.5, 4.3, 4.0 |
| One replica has one core | 6.3, 5.6, 5.6 | 6.0, 5.4, 5.1 |
| The worst second's p99 then, for all deliveries | 0.43, 0.66, 0.34 | 0.34, 0.14, 0.23 |

The three changes were not timed apart. By arithmetic, [the library](a-cheaper-handshake.md) explains about a quarter of the first row's gain.

## Beside 0.7.0

The same benchmark then ran edbbb39e, with all its other changes, in turns with ba699b99, under one generator. The aim was a first storm of 0.6 times the length. **It is missed: the two cannot be told apart.**

| | 99.9% back, s: 0.7.0 | edbbb39e | p99 of those who stayed, ms: 0.7.0 | edbbb39e |
|---|---|---|---|---|
| One replica | 3.0, 3.1, 3.3 | 2.7, 3.0, 3.1 | 46, 54, 51 | 42, 64, 80 |
| Four | 4.9, 4.0, 3.9 | 4.0, 4.1, 4.6 | 120, 71, 65 | 70, 76, 88 |
| Four, one with half its cores | 6.0, 5.3, 4.4 | 5.9, 5.1, 4.8 | 191, 83, 75 | 181, 97, 98 |

No run lost an event or had a timeout. The p99 is over the 14 s from the storm's start.

- The slow replica costs 1.1 to 1.5 times, against a limit of two. 0.7.0 does as well here, since it refuses what looks like Chromium after 5 s, and this storm lasts about that long. The new rule should show only where that limit is far from the storm's length.
- The last two rows ran side by side, on 16 cores each. The generator may have added 0.5 to 1.1 s to them, and it called the return spoiled in two runs of each build.
- The new build inflates the viewers' requests and deflates some events, which 0.7.0 declines. That may be where the gain of the last section went. It was not traced.

## On 24 real hosts

One run of 4ca1f458, which has much else that is new, had 78,656 returns. Half were back in 3.2 s, and 99.9% in 8.1. None timed out, and 32,579 dials were refused, by 13 replicas. The p99 of all deliveries was 0.83 s.

The quickest replicas were idle after 4 to 5.5 s, the median one after 6 or 7, and the slowest after 8. A balancer that takes the emptier of two seldom finds the quickest, since they are the fullest. So stricter rules were tried in the model, with 24 paces from 0.45 to 1.5 of the mean, and a refusal at a 25th of a return.

| Rule | Seconds, of at least 5.6 | Refusals for 100 viewers |
|---|---|---|
| As built | 7.2 | 29 |
| Half the slack | 7.0 | 42 |
| Compared with the quickest third | 8.0 | 43 |
| The same, and clients make 8 quick tries | 6.8 | 39 |
| All three | 6.4 | 60 |

None was taken. A tenth was not worth twice the refusals, on hosts where each packet is dear, with no real run to check it.

## The clients

A viewer that is refused meets another slow replica up to half of the time, since a balancer takes the one that refuses for the emptier. So the wait stays under 0.5 s for 4 tries, or for one of each address up to 16, and only then doubles. In the model, 8 tries gained little over 4 unless nearly half were slow.

The cost is 3 to 15 more dials from each client at the start of an outage. It was not measured at the full size.

## Wrong guesses

- **That a replica should report its own wait.** One that has just refused its surplus then seems to have room, and its neighbours refuse down to that. On a crowded machine, three replicas refused 42,000 times for 16,500 viewers. The report now counts those just refused, the limit has a quarter of slack, and of two middle neighbours the slower counts.
- **That a lone replica could keep the old limit of 5 s.** Once the generator looked like a browser, one on a crowded machine refused 9,300 times for 5,500 viewers, who had nowhere else to go. It now keeps them all, for up to 8 s.
- **That any browser dials again.** A stand-in server cut each handshake off. Chromium's `EventSource` returned every 3 s. Firefox's tried ten times within 70 ms, and gave up for good, whether it got a reset or a FIN. Its WebSocket's hello has the same extensions, so no socket of Firefox is refused: it starts next instead. Safari was not tried.

## What is left

- A gateway hears no neighbours, and keeps the limit of 5 s.
- A viewer whose client can only come back to the same replica is refused while the neighbours are idle, and waits in its back-off instead of the lobby.
- When every replica is full, a publisher that dials in the storm's first second still waits among any viewers that are not browsers.
