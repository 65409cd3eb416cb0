# Past its capacity a home refuses late, or is slow to be well again (partly open)

**Found by** a model recording three replicas that shared one core, and by `overload` seeds.

## Slow to be well again (fixed)

About one seed in 36 failed, nearly all with five replicas, one project and arrays. Seed 128 has [uneven leaders](uneven-leaders.md), which is still open. A line for each half second, with every door's window, showed two more causes.

| Seeds | Cause | Fix |
|---|---|---|
| 115, 15115027, 15117036 | After the load had fallen to 60% of what the home stores, a third of first attempts were still refused, because retries had filled the window. Each was then retried for 4 s | Retries fill only half of the window, or as much as lets the rate grow |
| 7200003 | An overload ended at ten refused retries in a round. Ten arrays were three times what was stored, so each door opened over 1 MB at once, and answers took 1.5 s | It also goes on while more bytes of retries are refused than are stored |

With both fixes, and one for uneven leaders that was later taken back, the 10 seeds that had ever failed and 64 new ones passed. They were not run again without it.

**Wrong guess.** Seed 115 was put down to topics that fall unevenly on the lanes. That only leaves it less to spare.

**Tests.** `AdmissionControllerTest.retriesTakeWhatIsLeftAndCostNoFirstAttemptItsPlace`, and `#aFewLargeRetriesDoNotEndAnOverload`.

**Cost.** A retry is refused a little sooner. What is stored during the overload itself did not change in the seeds that were compared.

## Late on real processes (mostly fixed)

Three replicas that share one core of a busy machine still refuse late. In one run before these fixes, 1,487 of 12,723 refusals took over 1 s, 235 of 17,558 answers took over 5 s, and a quiet project failed in 154 of 505 publishes. The late refusals took about 3.3 s, which is a publish's deadline, so they came from behind the door. After the fixes it was no better: 820 of 2,735, and 274 of 4,708.

In that second run the home stored almost nothing for the flood's first 8 s, and answered 503 as if it had no majority. It then stored more each second, perhaps as its code was compiled. All was well once the load ended.

**One cause** shows in the simulator. Until a door knows of an overload, it takes the home to store 10 MB/s, and lets in about 1 MB. A home that stores a tenth of that needs seconds for its doors' windows, and refuses at the deadline.

**Fix.** [The new window](../a-window-for-any-commit-time.md) presumes no rate, and lets nothing go round it. A publish that has waited 700 ms is refused at the door.

**Left.** A home that stalls for seconds in a flood still refuses at the deadline what had gone in before. From another region, a refusal can take a little over a second: 2 of the first 26 `spike` seeds had one of up to 1.1 s.

**Test.** `SuddenFloodTest`. Its slowest refusal took 2.9 s before.

## New seeds before 0.7.0

Of 50 `spike` seeds from 78100001, three fail. So do three of 50 `overload` seeds from 78200001. All six fail alike without the fixes for [long probes](window-holds-itself-down.md), [cold windows](cold-window-grows-slowly.md) and [small projects](flood-refuses-small-projects.md). Each was read in a trace of its doors' rounds. No cause was confirmed by a fix.

| Seed | Failure | What the trace shows |
|---|---|---|
| 78100015 | Well only after 24 s | The disks slow down, but the home's door for other regions stays calm and never empties. So its base stays at 11 ms while answers take 800. Its first refusal, 14 s after the spike, begins a probe at 128 KiB |
| 78100037 | Well only after 7.3 s | That door lowers its base from 216 to 139 ms. It then probes again and again, below the usual load, until it raises the base to 201. Its refusals keep the far door overloaded |
| 78100034 | A refusal took 1,110 ms | Both doors refuse as the spike begins, and a round trip of 386 ms adds to their waits |
| 78200011, 78200026 | p99 of 1,074 and 1,134 ms | A door's rate falls to 0.3 or 0.4 MB/s, at which its floor of 256 KiB alone is most of a second |
| 78200008 | Refusals 2 s after the last retry | A door stays overloaded while nearly empty. One refused array of 66 kB is over an eighth of a round's bytes, which renews the overload |
