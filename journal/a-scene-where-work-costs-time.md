# A scene in which work costs time

## The problem

On 40 real hosts, ten were left 0.8 core of the 1.07 that they use. The worst p99 was over 6 s, and 59,000 and 74,000 viewers were dropped. The simulator passed all the while. Its work is free, `SlowHost` adds a wait that no viewer raises, and shedding moves nobody. So no change to health or shedding could be tried in it.

[The design note](../design/starved-hosts.md) describes what was built. This entry says how far to trust it. Simulated figures are of 0.7.0 and of **one seed**, unless it says otherwise.

## Prices

Each is a share of a real profile, divided by a count. `Price` has the sums. The profile and the counts come from different runs, and several counts are estimates.

| Calm, ms a second: four replicas of 40 at 150,000 events a second | Real | Scene of 16 |
|---|---|---|
| Port: `send` 104, TLS 64, waking 24 | 373 | 490 |
| Core: TLS 42, `send` 30, waking 26, receiving 18 | 298 | 210 |
| Both ends of slices | 116 | 50 |
| Applying | 78 | 110 |
| The write-ahead log: files 34, waking 11 | 58 | 50 |
| Compilers, collector, admin port and small threads | about 220 | about 210 |
| All | 1,145 | 1,120 |

The total was 0.99 core at the first try, with nothing fitted. The split is worse than the total: the port is too dear and the core too cheap. A region of 16 has two columns and 12 lanes, where the real one had four and 40.

A returning viewer's 2,120 µs were profiled in a storm: handshake 355, accepting 140, upgrade and token 105, subscribing 130, replay reads 220, links 275. The compilers' 285 are left out.

## What was tried, in order

The model was changed six times after it had given an answer. Each change corrected an input or a missing part, but each was looked for because the scene was too mild. No price was moved alone to make a result fit.

| Model | Scene | Worst 5 s, s | What it showed |
|---|---|---|---|
| Three rivals a core. A thread that wakes goes first | `quarter` | 0.50 | No collapse. Starved hosts kept 0.88 core of 0.99 |
| Four rivals | `quarter` | 0.82 | They kept 0.79. Nobody was called sick |
| 1. The scheduler as Linux's, with three rivals | `quarter` | 0.47 | See below. It was not the cause |
| 2. Four rivals, and hosts that pay 0.95 to 1.3 times the prices | `quarter`, two seeds | 2.0, 1.3 | Calm 1.10 and starved 0.76, as measured. Real hosts had three rivals |
| 3. Prices for frames and for numbering, which were missing | `eight-half` | 4.4, as before | Acknowledgements went from 1.5 to 2.6 s |
| 4. The door | `eight-half` | 4.8 | It lives in the port, so the scene had lacked it. Still no refusal |
| 5. No compiler in the region of 8, and other prices 1.75 times for 1.3 | `eight-half`, two seeds | 5.6, 6.8 | The real ones had the optimising compiler off. Calm stayed near 0.85 |
| 6. A scale of 2 for 8, and of 5 for 20 | `eight-half`; `quarter` | 6.0; 3.6 | Refusals came at last |

**The scale matters.** At first each viewer stood for 20, or 8. But `Delivery` gives 128 turns in a call, and ages its tails every fifth tick. With few and dear viewers, a starved call lasts seconds. The guess is that tails were then seldom aged, which hid the cliff. At a scale of 8, keeping tails for 10 s changed p99 from 5.6 s to 5.5. At 2 it did more, as below. A scale of 1 was not tried.

**The scheduler was checked against Linux 7.3,** with three busy loops on each of two cores. A thread slept 1 ms and then worked.

| Work, µs | 20 | 200 | 1,000 |
|---|---|---|---|
| Linux: mean wait, ms; share of a core | 0.24; 0.04 | 0.79; 0.12 | 2.85; 0.21 |
| First model: sleep brings a thread level with the least served | 0.08; 0.04 | 7.8; 0.02 | 7.5; 0.11 |
| Kept: a thread earns only while it waits | 0.18; 0.03 | 0.63; 0.12 | 2.63; 0.22 |

**Wrong guesses about the missing refusals:** that the ballast lacked a draft's overhead, and that doors spared real events as a light project. Both were true and were fixed. Neither mattered yet, since there was no door.

**The real first `half` began cold,** with hosts stopped for 50 to 60%. Warm and at 55%, the scene gave 0.66 s against a real 11 to 12. It has no cold code, so `eight-half` copies a real warm run at 60 and 75%.

## Against real processes

The real runs of eight lasted 30 or 45 s, and these 25 s. Cells list every real run.

| Region of 8 | Worst 5 s, s: real | Scene | Dropped: real | Scene | Refused: real | Scene |
|---|---|---|---|---|---|---|
| A quarter | 6.3, 4.6 | 3.8 | 3,969, 3,986 | 3,980 | 82, 0 | 0 |
| Half, warm | 9.0 | 6.0 | 3,668 | 7,322 | 8,675 | 11,600 |
| Wandering | 8.3, 7.6 | 8.3 | 9,526, 12,224 | 12,324 | 6,366, 5,533 | 34 |

| A quarter of a large region | Real, of 40 | `quarter`, of 16 |
|---|---|---|
| Calm p99, s; cores | 0.34; 1.07 | 0.25; 1.12 |
| Starved hosts' cores | 0.8 | 0.77 |
| Worst 5 s, s | 6.2, 6.5 | 3.6 |
| Viewers dropped | 13%, 17% | 2.7% |
| Starved hosts called sick; well ones | 6, 4 of 10; 5 in the second run | 2 of 4; 0 |
| Well hosts' p99, s | 1.3, 1.9 for the median host | **0.26** |
| Acknowledgements' p99, s; refused | 2.0, 2.9; 54, 19,286 | **0.14; 0** |

So `quarter` has the late viewers, the shedding and the half-blind judge. **It misses the spread to well hosts.** Its starved leader copes on 0.09 core, and why real ones did not is unknown. Stolen time, pauses of the collector and a leader's 39 followers are candidates. For that part use `quarter-stopped` or the region of 8.

| Other scenes of 16, at a scale of 10, just after 0.7.0 | Worst 5 s, s | On well hosts | Dropped | Called sick |
|---|---|---|---|---|
| `half` | 4.7 | 0.38 | 3,470 | 0 of 8 |
| `wander` | 2.2 | 0.38 | 4,560 | 3 of 12 |
| `quarter-stopped` | 7.7 | 1.1 | 43,680 | 4 of 4 |

None of them refused a publish.

## Predictions

Each change had been run on real processes before. It was applied here for one run and not kept.

| Change, and scene | Real | Scene | Verdict |
|---|---|---|---|
| No handover of leads, a quarter | Refused: 82, 0 → 57,313, 58,090. Worst 6.9, 6.4 s. 11, 1 lead moves | 0 → 40,424. Worst 6.5 s. 9 moves | Right |
| No shedding, a quarter | Worst 6.3, 4.6 → 18.4, 11.1 s. No refusal | 3.8 → 7.1 s. 9,040 refused | Right way, but too little. The refusals are wrong |
| Tails kept for 10 s, half | Cold: 11.3 to 12.5 → 5.2, 4.9 s. Half as many dropped. As many refused | Warm: 6.0 → 4.4 s. 7,322 → 5,980 dropped. Reads of the log 79,172 → 31,392. 11,600 → 0 refused | Right way, but too little. No real run was warm |
| That, and 10 s of proof before shedding, wandering | 8.3, 7.6 → 2.5, 3.2 s. Dropped 9,526, 12,224 → 0, 461. Refused 0, 12,000 | 8.3 → 5.2 s. Dropped 12,324 → **10,254**, all by timing out. Refused 20,272 | Right way for p99. **Wrong for viewers dropped** |

All four moved p99 or refusals the real way. The scene's viewers time out sooner than real ones, which caps its p99 near 6 to 8 s and shrinks every gain. Why was not found. At the coarse scale of 8, with earlier models, the first three showed little or no effect. So compare changes at the default scale, on several seeds, and then on real processes.

## Two things that it found

**Viewers are not all back 10 s after the noise.** `eight-half` and `eight-wander` fail that check. Live p99 in `eight-half` was under 0.2 s by then, but some viewers were still in their back-off, and then got events up to 31 s old. The check was left as it is. Both passed with the changes of the last two rows above.

**A pause in the middle of a turn sends a second copy.** At first datagrams left when their turn was paid for. In `quarter-stopped`, a source made some at 14,514 ms, was stopped, and sent them at 14,675. It had been silent for 400 ms, so its puller had asked another source, and a piece crossed twice. Promise 4 allows that on a path that is 300 ms late. The relay's judge does not, since it takes a turn to be one instant. A real process can be stopped there too. The judge was left alone, and datagrams now leave as the turn begins, as in every other world. So the scene cannot show this.

## Cost

A replica's turns take most of the time. The judge's search for a batch's dictionary was quadratic, and took 11%. It now remembers the answer.

Worlds with no processor play as before: 8 seeds of `faults` and 4 of `columns` gave the same totals, in 162 s of processor before and 169 after. That is one run each on a busy machine.
