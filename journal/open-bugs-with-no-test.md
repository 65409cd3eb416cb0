# Open bugs with no test

A marked test must show its bug every time, in seconds. These known issues have none. A scenario that fails for a cause of the writer's choosing would not be a test of them.

| Issue | All that is known | Why no test shows it |
|---|---|---|
| [A second cut](bugs/second-cut-makes-feeds-late.md) and [closed streams](bugs/restart-closes-open-streams.md) | A model's last record of clients' requests | They were found after the code had been frozen |
| One more reset after a rebuild and a power cut | [Seed 8800032 of `columns`](changed-checks-since-0.7.0.md#what-a-new-draw-of-the-worlds-exposed), with `-DreplaceHomes=true` | It was seen in one world, and has not been reduced to a scenario |
| A second copy after an order waited in a queue | [Seed 1489 of `faults`](changed-checks-since-0.7.0.md#what-a-new-draw-of-the-worlds-exposed) | It has not been reduced to a scenario. The relay's judge excuses it |
| A few viewers were behind when a run ended | [Two full-scale runs](the-harder-target.md#five-regions) | It was not traced, and has not been seen on one machine |
| A region stayed behind after a cut past `max_hold` | [One audit run of three](audit-runs.md), on 0.2.0 | It has not come back, and no cause was found. The simulator's `lasting` seeds make such cuts, and require every region to catch up |
| A reconnect storm did not end | [One run of a benchmark](earlier-measurements.md), on 0.3.0 | The same. It may have been the benchmark's fault |
| A home of three refused publishes for 2 minutes after kills and pauses | One run, which was not traced | With no cause there is no scenario to write. The simulator's seeds kill and pause such homes, and require them to publish again |
| A region of 17 was not well 2 minutes after a power cut | [One audit run of four](audit-runs.md#after-the-fixes-to-040), on a saturated machine | No cause was found. The simulator's seeds cut the power of whole regions, and require them to catch up |
| Two publishes got 503 in a rolling restart | One run of `scripts/operations-run`, of 3.7 million events, on a saturated machine. They came 0.4 s before a replica of their home finished stopping | It was not traced |
| Feeds up to 5 s late after a link fault on busy hosts | [Runs on saturated machines](earlier-measurements.md), where one case took from 1 to 5 s | Six simulated cuts, between hosts whose threads wait 40 to 85 ms, made events 0.3 to 1.8 s late. That keeps the promise |
| Stalled readers delay others | [The audit](bugs/stalled-readers-delay-others.md), with a heap of 128 MiB | It still shows on saturated machines. The suspects are the collector and the cipher's speed, so it takes a real JVM, a thousand sockets and a bound on real time, which a busy machine breaks by itself |
| A gateway's `not_ready` under a recalled bar | Two runs of two on real processes, by a model | It was not traced, and may be `gateway-misses-an-undone-order` |
| Pieces that were fetched again after two homes were formed again | Seed 8440016 of `faults`, at 398ca25d | It was not traced, and later builds draw another world |
| A sound replica serves the old epoch until its restored home recovers | [The audit](bugs/starting-replica-serves-an-ending-epoch.md), perhaps | It cannot tell that from a lost majority, in which it must serve |
| A few 429s when the MTU falls | The audit, in some runs | [It was tried in the simulator](bugs/slow-disks-elect-nobody.md), and did not show |
| [A stream that moves to another process](bugs/new-token-stops-event-streams.md) | It is what that fix left, by reading | No test has been written yet |
| A rare second copy with no silent path | Two regions got 77 bytes twice in the audit's seed 70109. [The simulator's seed 300238](seals.md) had a second copy at 54daf1c8 | Neither was traced. An audit's seed does not fix its timing, and each build draws another world from a simulator's seed |
| A benchmark leaves more events unacknowledged than with 0.5.0 | [Three runs of each](the-port-beside-0.5.0.md), on one machine | The same |
| On busy hosts the pace nearly doubles a catch-up | [Five replicas on four crowded cores](live-work-first.md#real-processes) | The simulator's busy hosts, short of processors or of network, were level within 1 s of the least possible time |
| A home of one lane refused 9% of its publishes when calm | [One run on a region of 40](columns-of-whole-homes.md#on-real-machines), before batches were enlarged | On one simulated replica that was offered 8 and 12 MB/s, one lane refused less than eight did |
| A lost zone's or region's viewers take 35 and 98 s to move, and storms take too long | [Full-scale runs](the-harder-target.md) | They take that many machines. Only a page's back-off has a test, in `full-replicas.test.ts` |
| A large region refuses publishes as it starts and in a burst, and acknowledges more slowly | [A run on 300 hosts](five-region-runs.md) | It has not been shown on fewer. Four simulated starts, whose threads waited 150 to 500 ms for about 2 s, refused nothing |
| Five regions fell far behind on oversold hosts | [Full-scale runs](five-region-runs.md), with no control | No cause was found. `starved-heir-keeps-its-lane` is a suspect, and has a test |
| The console's full egress and false "no link", and a hung start in `lantern dev` | The first showed for 3 s on nine replicas, after 37 s of load. The others were seen once | The first did not show on three replicas, or in three simulated seeds. The last probably needs a reused pid |
| [A rolling restart fails publishes on starved hosts](bugs/cold-neighbours-fail-a-rollout.md) | Two runs of `scripts/operations-run` on four cores | Its scenario failed only by chance |
| [A doubted certificate](bugs/status-doubts-a-working-certificate.md) | A model's run on real processes | The same files are an outage if clients trust the new authority, and no replica can tell |
| A busy host that is taken for starved, a frozen forwarder, the runs of 58ba072e, a feed in a large region, a lane that is shut out, and two capped links | [The region of 40](where-the-time-goes.md), [feeds](feeds.md), [a flow that is shut out](a-flow-that-is-shut-out.md) | They are from benchmarks, or were read. No marked test has been written yet |

## Tests that show less than was seen

| Mark | What its test shows | What it leaves open |
|---|---|---|
| `catch-up-on-full-hosts` | A publish takes 3 s | The refusals that real hosts had |
| `full-disk-drops-readers` | A replica with a full disk sends its readers away | Whether that explains all 36 readers that the audit's seed 70109 dropped. It explains the first four |
