# Pages whose board has left a dead home

**Problem.** While a home is down, an application can rename its boards to a live one. In a trial, all 50 open pages then stayed `cut_off`. They wait for a reset on the old topic, which only the dead home can store. Only the application's backend knows the new name.

**Options.**

| Option | |
|---|---|
| Start over, as after a reset | The page says `catching_up` for each load. A load that fails is retried every 5 s on average, so 400,000 pages would make 80,000 calls a second on a backend that is already in trouble |
| Call `load`, and hold the state | It needs no change in applications. But `load` draws, so a cached snapshot shows until the replay ends, and after a failure the page must load again when the cut ends |
| A callback that fetches and draws nothing | The page is never touched. A program that does not give it gains nothing |
| Have the new home announce moves | Pages would need a topic in every home, and rights to it |

**Chosen.** The third, `peek`, with the second for programs that lack it. The hooks and the manual's recipe give `peek`. The Java, Python and Go libraries load no snapshots, so they need nothing.

**The schedule.** Each wait is 40 s plus a random part of 60 s, then of 120 s, and then of 240 s. The 40 s keep a cut of 30 s free of loads. The schedule of [a quiet database](bugs/old-backend-fools-the-pulse.md) was not reused: it spreads its first look over only 10 s, which would be 40,000 calls a second.

Measured by drawing the waits of 40,000 pages, in windows of 20 s, and scaled to 400,000:

| Time after the cut | Calls a second |
|---|---|
| Up to 40 s | 0 |
| 40 to 100 s | 6,600 to 7,200 |
| 100 s to 6 minutes | 1,600 to 3,900 |
| Later | 2,400 to 2,700 |

A rename is noticed within 280 s at worst. A wider spread would lower the rate and lengthen that in proportion.

**Tests.** `cut-off.test.ts`, and "a page follows its board to a live home" in `moving.test.ts`.
