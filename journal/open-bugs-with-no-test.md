# Open bugs with no test

A marked test must show its bug every time, in seconds. These known issues have none. A scenario that fails for a cause of the writer's choosing would not be a test of them.

| Issue | All that is known | Why no test shows it |
|---|---|---|
| A raised life that `lantern status` omits, and a marked replica on a wrong file | A model's runs on real processes | They were reported too late to be given tests |
| [A second cut](bugs/second-cut-makes-feeds-late.md) and [closed streams](bugs/restart-closes-open-streams.md) | A model's last record of clients' requests | The second cut did not show in four simulated scenes, with cuts of 3 to 20 s that healed 3 to 7 s before the next. The streams' script did not repeat |
| One more reset after a rebuild and a power cut | [Seed 8800032 of `columns`](changed-checks-since-0.7.0.md#what-a-new-draw-of-the-worlds-exposed), with `-DreplaceHomes=true` | It was seen in one world, and has not been reduced to a scenario |
| A second copy after an order waited in a queue | [Seed 1489 of `faults`](changed-checks-since-0.7.0.md#what-a-new-draw-of-the-worlds-exposed) | It has not been reduced to a scenario. The relay's judge excuses it |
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
| [A rolling restart fails publishes on starved hosts](bugs/cold-neighbours-fail-a-rollout.md) | Two runs of `scripts/operations-run` on four cores | Its scenario failed only by chance |
| [A doubted certificate](bugs/status-doubts-a-working-certificate.md) | A model's run on real processes | The same files are an outage if clients trust the new authority, and no replica can tell |
| A busy host that is taken for starved, a feed in a large region, a lane that is shut out, and two capped links | [The region of 40](where-the-time-goes.md), [feeds](feeds.md), [a flow that is shut out](a-flow-that-is-shut-out.md) | They are from benchmarks, or were read. No marked test has been written yet |
| [Lanes of several formations](bugs/lanes-of-two-formations.md): an erased lane, and one with no leader | By reading | No scenario has a home of several roots. None was tried |
| A gateway is handed admin tokens, and with no admin key can sign them; `lantern bench` has [fixed keys](a-cheaper-generator.md) | By reading, and by design | No test has been written yet |
| A feed repeats or lacks edits around an outbox's reset | By reading; the guide lists the cases | The same |
| [A kept value of 0.6.0](bugs/reset-in-one-batch-keeps-the-value.md), and [0.7.0's `behind`](bugs/support-miscounts-behind.md) | By reading | They take those releases |
| Expired events stay in `RecentEvents` and `DeltaBases` | By reading | No test has been written yet |
| Two wrongly raised files fence a sound home | [By design](a-stated-life.md#must-one-wrong-file-stop-a-home) | They look just like the guide's first steps, which other tests require to work |
| Giving a lane up leaves half a feed | A model's run on real processes | A scenario that deleted one lane's files from every replica kept the feed whole. One with `start-over` has not been written |
| A refilling copy [serves a dead epoch](bugs/taken-back-an-epoch.md), and an empty replica [ends an epoch twice](bugs/second-lane-condemns-a-new-epoch.md) | By reading | No test has been written yet |
| [A lane changed leader ten times in 35 s](copies-that-feed-themselves.md) | One run on 40 hosts | No cause was found |
| [Safari 15.0 to 15.3](bugs/compression-cost-clients-their-events.md) with no library | A socket that acts as it does | The server takes every offer of compression by design, and that browser is not at hand |
| A feed takes more disk than its guide says | A model measured 90 and 148 bytes an event, with names of 18 bytes | No test has been written yet |
| [`lantern prepare` fails](a-cheaper-compiler.md) | 1 host of 26, and 2 of 200 | It has not been seen on one machine |
| [Small faults of the tools](bugs/small-faults-of-the-tools.md) | Each was seen once or twice | No test has been written yet |
| Where UDP is blocked, a capped link is left late, and [buffers cap a long one](tcp-on-a-long-link.md) | A model's runs on real networks, 4 of 4 and 2 of 2 | The simulator has no model of TCP's windows, and its scenario of the cap was on time |
| A starved process [keeps its viewers](bugs/starved-replica-keeps-viewers.md) or [drops them](a-late-port.md), and publishes fail [just after a pause](audit-runs.md) | By reading, one run, and the audit | The last two take real threads and a bound on real time |
| [A network that fills slowly](stalls-that-pass-for-a-full-network.md), [a viewer with one replica](turning-a-crowd-away.md), and a padded `close_notify` | One large run, and reading | No test has been written yet |
| Java behind a limit on frames, Firefox after three resets, and a `leave` that is lost | By reading | No test has been written yet |
| Rosters list members who had left, just after a restore | By reading | No test has been written yet |

The rows under "Scale" show only on many machines. The test of each is the workload whose check it fails.

## Tests that show less than was seen

| Mark | What its test shows | What it leaves open |
|---|---|---|
| `catch-up-on-full-hosts` | A publish takes 3 s | The refusals that real hosts had |
| `full-disk-drops-readers` | A replica with a full disk sends its readers away | Whether that explains all 36 readers that the audit's seed 70109 dropped. It explains the first four |
| `one-way-cut-to-a-helper` | The lane stops for 6 s | A lane that moves onto a slowed helper, as in 5 real trials of 7. None of 10 simulated seeds did that |
| `stacked-device-hides-a-full-queue`, `slow-counters-hide-a-full-network` | Losses go uncounted, and a quarter of all packets are lost | The elections that followed on real hosts |
| `new-columns-look-lost` | What `lantern status` says | The alert, and the refused move of a home of eight |
| `frozen-forwarder-delays-followers` | A publish takes 0.57 s | A cut between a forwarder and a follower |
| `overview-with-no-generation-stays-live` | A lost edit stays on the page | The stuck rows beside a relay of 0.8.0 |
| `unfenced-home-serves-on` | A cluster of one region | Machines of 0.7.0 |
| `stray-folder-bars-a-region` | A drill's folder | Empty folders under a pending list, and an erased copy of a new region |

Other rows that join several cases may have a test of only one.
