# Leaders report their queue

[The design notes](../design/overload.md) describe what was built. It replaces the probes of [a window for any commit time](a-window-for-any-commit-time.md).

## The problems

**Doors guessed.** Each held its window down now and then, to learn how long an answer takes with no queue. One door cannot tell the others' queue from a slow home, so forty doors drifted to answers of seconds.

**Slow hosts passed for a flood.** On 40 real hosts at an ordinary load, 27,000 to 209,000 publishes were refused when 13 replicas died. All were 429s: the generator retries a 503, and counts it apart. No result names the limit, so that is inferred from the refusals' times:

| Run and phase | Refused | Median time to refuse | That fits |
|---|---|---|---|
| Eight lanes, 13 die | 109,890 | 229 ms | An overloaded door's short line |
| Two lanes, after a cut; ten starved | 43,136; 26,157 | 287; 518 ms | The same, and a leader's limit of 300 ms |
| Two lanes, 13 die | 209,267 | 1,180 ms | A leader's or link's limit, on slow hosts |
| Eight lanes, after a cut; after starving | 4,280; 10,883 | 2,556; 2,769 ms | The deadline. No door can help there |

## What was built

1. A stored outcome ends with the time that it queued. It is a trailing field, which 0.7.0 skips, so it needs no feature level.
2. A door learns its usual load, and lets that in while the home stores less than usual.
3. A queue behind the doors refuses a newcomer at once if it would miss its deadline. It used to refuse whatever had waited 300 ms.

`BaseProbe`, `Rounds` and `Stragglers` are gone.

## Figures

In the model (`ModelHome`, one seed), at three or four times the capacity:

| | Probes | Reports |
|---|---|---|
| 40 doors, the median answer after a minute | 2,833 ms | 156 ms |
| 40 doors, a quiet project's median (59 ms when calm) | 443 ms | 105 ms |
| One door with fsyncs of 2 ms, the same | 7 ms | 18 ms |
| Three doors at 1.05 times the capacity, the median answer | 179 ms | 860 ms |

The last row is the price of excusing a slow home: a load just past the capacity looks like one for a few seconds at a time.

`bench/publishing/flood 16`, with phases a little shorter than the file's, ran in turns on a quiet machine of 32 cores. The replicas had a core each, and were saturated. The new build lacked the rule for new doors. Figures are the ordinary projects', for each of three runs:

| | Probes | Reports |
|---|---|---|
| Refused during the flood, before the deaths | 69,559; 0; 0 | 0; 0; 0 |
| Refused once five replicas had died | 1,237; 18,171; 11,090 | 0; 1,052; 0 |
| Refused in the warm-up | 704; 0; 0 | 0; 718; 0 |
| Acknowledgement p50 in the flood (23 ms when calm) | 1,720; 449; 330 ms | 209; 170; 210 ms |
| Its p99 | 5,210; 1,130; 745 ms | 721; 1,098; 1,147 ms |
| Its p99 as replicas died | 1,843; 3,555; 3,572 ms | 2,671; 2,638; 3,785 ms |
| The flood's events stored in those 12 s, millions | 0.95; 0.52; 0.67 | 1.45; 1.19; 0.88 |

So others are hardly ever refused, but **they are not as quick as before.** Where processors are what runs short, the flood's share of them slows every hand-off, and no leader sees that as a queue. The light projects' allowance rose from 2 s of their load to 3 s after this run.

Beside it, three replicas on a core each were offered 4.2 times their usual load for 5 s, by clients that retry. In the spike's last 3 s they stored this many a second in time:

| Clients | Probes | Reports |
|---|---|---|
| One request a connection | 20,800; 12,100; 8,200 | 10,800; 17,900; 15,800 |
| Pipelined | 7,000; 11,500; 9,900 | 8,300; 16,000; 14,700 |

Neither build reliably keeps half of its capacity there. Reading and refusing 150,000 retries a second takes a third of the cores, and the compiler a quarter.

A region of 24 on real hosts, with the same build, refused nothing through a storm, a healed cut, six starved hosts and eight deaths. It had no control, and other changes too. It refused 63,000 in its cold start: see below.

**One scene got worse.** All three replicas of a home were moved onto one core, and flooded from then on. Two pairs ran in turns on a busy machine, whose recorder stalled for up to 2 s. The control is 8405e460, so other changes differ too:

| | Control | Reports |
|---|---|---|
| The flood's events stored | 243,000; 160,000 | 115,000; 68,000 |
| A quiet project's publishes that failed | 16 of 396; 18 of 389 | 43 of 235; 37 of 293 |

It was not traced. The suspects are a new door's large window, and the leader's wait for its own disk, which grows with the load when processors are short. Either would let too much in.

## What each change gains

| Change | By itself |
|---|---|
| Reports, with a floor of 32 KiB | The model's first two rows |
| A reply's own delay counts as queued | A leader's full network had passed for base. One `overload` scene's quiet project then passed |
| No excuse for a door that is flooded | 8 of 14 hard `overload` worlds stored a quiet project late, and afterwards none of those |
| First attempts that fit wait as when calm | 980 refused beside retries, and then none |
| A queue's rate needs two periods | `StalledHomeTest` refused about 25 in two worlds of three, and then none in four |
| A commit that is no quicker for half the load is unloaded | With followers slow by up to 400 ms from a cold start, 4,325 refused, and then none. Two constants changed with it |
| A new door's window | Eight of the model's 24 cold starts refused up to 5,287, and then none. It has not been measured on real hosts |

## What failed, and my wrong guesses

- **That the wait for a batch is the queue.** With group commit, most of a flood's queue is inside the batches. Eight full ones take 400 ms at 20 MB/s, and nothing waits behind them.
- **That a reported fact needs no estimate.** A leader cannot tell slow followers from large batches either. But it sees all doors' load, so it can see what happens when that falls, and need not probe.
- **A floor of 256 KiB.** Forty of those are half a second of queue.
- **Calling a home cold if its first answer is slow.** On real hosts the first answers are quick, since the first batches are small. The door had no usual rate yet, and took the load for a flood. Every new door now has the large window. The price is `SuddenFloodTest`: a flood on a new process whose home stores under 1 MB/s is refused late. With the earlier rule, that passed in 7 worlds of 8.
- **Averaging by bytes alone.** When a home lost nine tenths of its capacity, the door's rate took over 6 s to halve.
- **Letting a heavy project wait for a tunnel until its deadline.** Requests of 1 MB then arrived too late, and were not answered with 429. That wait is 1 s again.

## Left

- A home 1.5 s away still refuses. Its deadline of 3 s must hold whichever way the round trip is split, so the cure is a longer deadline, which clients' windows rely on.
- With fsyncs of 1.2 s, the 11 remaining 503s of `slow-syncs-get-503` all come 20 to 26 s after a death, while lanes are still electing.
- `large-array-in-a-large-region` passed in three worlds of four. It stays marked.
- The 429s when an MTU falls came after 3 s, so they are missed deadlines on a path that carried nothing.
- On five regions, [five of Lisbon's forty doors refused 410,000 publishes in a burst](reading-the-second-five-region-run.md), and the rest none. The suspect is an overloaded door's small floor. `ModelHome` does not show it: with 40 doors and slow followers it refuses only what its batches cannot hold, since its clients pick a door at random and not from a pool. Giving overloaded doors the calm floor failed `StabilityTest` (a median of 1,479 ms just past the capacity), so it was not kept.
