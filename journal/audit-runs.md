# What the audit found, run by run

[The next section](#the-result-of-050) has the current result. This page has the earlier ones, and why
the audit's limits changed.

## Before 0.2.0

Two runs of `4c936d5` shared a 32-core machine, and saturated it. They held 37 and 38 of 49 checks,
and no event was lost, repeated or reordered.

| Check | What happened |
|---|---|
| `reached` | Once UDP was blocked, a region lacked an event for 11.6 s |
| `refused-at-once` | 2.02 s after a home lost its majority, a 503 took 1.04 s |
| `undisturbed` | One user's unread history pages got another's reads refused |
| `staging`, `addresses`, `recovery` | Faults of the audit itself: too few sockets, a wrong probe, a stray SIGHUP |
| Seven checks of time | `UNSURE`, since the audit's own processes stalled for up to 21 s |

A saturated machine tells little about time. The runs below gave each part an 8-core machine of its own.

## Allowances that the promises did not make

| The audit allowed | Now | Did the product need it? |
|---|---|---|
| A second copy whenever the machine stalled, or 15% of packets were lost | None | No. It breaks elsewhere, below |
| Any number of repeated bytes after a cut | 1.3 s of the feed for each | No |
| A cursor to expire while it waited for its answer | It is judged when it was sent | No |
| A hold to end 1 s before `max_hold` | None | No |
| Any replay to be reset after 15 s | Only a slow reader's, or on a paused node | No |
| A replica with a full disk to leave publishes unanswered, and drop readers | None | No |
| A restored home's other replicas to serve the old epoch | None | No |

## Can the new checks fail?

Doctored records show that the judge can. To show that the scenes can, they were played on 0.2.0, with seed 1.

| Check | On 0.2.0 |
|---|---|
| `backlog-ends` | Broken, in 21,057 of 92,852 deliveries |
| `small-packets` | Broken: 11 MB crossed by TCP, and 0.5 MB by UDP |
| `on-arrival` | **Held,** so its scene is too mild. 400 readers stalled in one large event each did not provoke it. 200 slow readers of 30 topics delayed an answer by 1.9 s, and 600 got no cursor reset either |

One of those three runs of `expiry` also left a whole region behind on one home for good, after a cut
past `max_hold`. In another a gateway replayed events from before a requested reset.

## On the way to 0.3.0

| Commit, part, seed | Check | What happened |
|---|---|---|
| `c9cd5df`, `trees`, 1 | `not-held-back` | A region returned from a cut while the home's egress was full. The other three went from 0.2 to 2.8 s late, for 6 s |
| The same; `6419602`, 7 | `no-second-copy` | A link that was only full was taken for silent, and 77 to 616 bytes came twice |
| `c9cd5df`, `gateways`, 1 | `cut-off` | A gateway had backed off from moving. Its replica froze, and it refused reads for 1.5 s beside a healthy spare |
| `c9cd5df`, `faults`, 1 | `reached` | One replica woke from a pause and another was starved. The starved one kept a lane for 6 s |
| `6419602`, `links`, 7 | `available` | The MTU fell to 1,280, and two publishes got 429 over 3 s later |
| `76d7687a`, `faults`, 7 | `reached` | The pause and the starvation again: 6.7 s |
| `76d7687a`, `trees`, 7 | `available` | One 503, after 3.3 s, on capped links |
| `1dac4211`, `links`, 1 | `small-packets` | After the MTU fell, a link moved to TCP as `policed` |
| `e5108052`, `trees`, 1 | `backlog-ends` | 30 s after UDP was policed, regions were still 12 s late. Earlier commits were level in 20 s |
| The same | `not-held-back` | Milder: 25 deliveries were late, where 327 had been |
| The same; and seed 7 | `no-second-copy` | Two events came twice in calm, just after the start. Six did on capped links |

Three reports may be put down to the audit:

- A latecomer noticed its last frame up to 100 ms late. The close that follows a refusal on an event
  stream then counted as a dropped reader.
- `small-packets` first allowed TCP 2% of the bytes, and failed once trials came to send padding. It now
  asks each replica which carrier it uses.
- `on-arrival` first judged slow readers too. They may be reset once their cursors have expired.

The commits c9cd5df, 76d7687a, e5108052 and 1dac4211 were drafts that were rebased before they landed, so the history lacks them.

## The result of 0.3.0

**The audit did not pass** at commit `ce80ce55`. No event was lost, repeated or reordered, and no second copy entered a region without a failure to explain it.

Each part ran once for each seed, alone on a virtual AMD EPYC machine of 8 cores. `crowd` had 16 cores of a 32-core one, which other tests shared for its first minutes.

| Seed | Held, of 55 | Events acknowledged | Delivered | Subscribers | Faults, clock jumps aside |
|---|---|---|---|---|---|
| 1 | 51 | 1,268,927 | 6,997,385 | 9,278 | 543 |
| 7 | 53 | 1,278,757 | 6,994,452 | 9,278 | 545 |

| Check | Seed 1 | Seed 7 | What happened |
|---|---|---|---|
| `requested` | `BROKEN` | held | Twice a gateway gave events from before a requested reset, with a `head` that included the reset. One subscriber came as the reset was published, and got 27. One history page had 6, read from a replica that had been restored |
| `not-held-back` | `BROKEN` | held | A region caught up while the home's egress was full. 21 deliveries to other regions took over 1.25 s |
| `available` | `BROKEN` | `BROKEN` | Seed 1: two publishes got 429 and 503, 30 s after UDP was policed. Seed 7: 18 failed over 3 s after a replica in each region began to starve. One more, as the MTU fell, is `UNSURE` |
| `reached` | held | `BROKEN` | Beside those starved replicas, 7 deliveries took over 3 s |
| `status-beat` | `UNSURE` | held | In `crowd`, three statuses came late while the machine stalled |

`no-second-copy`, `backlog-ends` and `small-packets` held here, but each broke on a commit shortly before, and not in every run. Those runs are above.

## On the way to 0.4.0

Seeds 4101 and 5202 ran on `062dba7`, and 6303 on `ed46e88`. They held 46, 43 and 43 of 55 checks, where `ce80ce55` had held 51 and 53. `requested`, which broke then, held in all three. To tell new faults from old ones, three parts were also played on `2733247`, on machines of the same kind.

| Part and check | `2733247` | Now | Reading |
|---|---|---|---|
| `pressure`, `undisturbed` | Held in 4 of 4 | Broke in 6 of 7. With TLS, 2 of 3 | A regression. Four pairs shared a machine and a seed |
| `trees`, `backlog-ends` with UDP policed | Broke in 1 of 2: 2,192 deliveries, about 5 s late | Broke in 3 of 3: 4,179 to 13,110, 11 to 30 s late | An old fault, probably worse. The new runs' machines stalled more |
| `trees`, `not-held-back` | Held once, `UNSURE` once | Broke in 2 of 3 | Seen before, at `ce80ce55` too |
| `links`, `only-in-flight` | Held in 1 of 1 | Broke in 1 of 3 | Too few runs to say |

**`undisturbed`.** The scratch file for stalled readers is now encrypted with AES-GCM. The audit runs the first compiler only, which lacks the processor's AES instructions. In one profile of the pressed replica, the cipher took about 70% of the Java samples while readers stalled and woke. The replica made 62 full collections where `2733247` made 23, with up to 83 MB live against 60. The half-sent requests come 5 s after those readers wake, so the two overlap.

With both compilers and the same heap this check held in 4 of 4 runs, and with a heap of 256 MiB in 1 of 1. So the cipher is the likely cause of the delays. No build without the cipher was tried, and the audit's settings were left as they are.

**`not-dropped`.** Twice, both on seed 6303, that replica went on to fail `/readyz` and send over 400 readers away. A replica that cannot keep up is allowed to, and the check does not know that rule. But other clients' sockets caused it, and the promise is that they go first. One of the four runs with both compilers closed 100 readers' connections too, with `undisturbed` held. That was not traced, so the usual settings are not shown to be safe.

**Policed UDP.** In one run lanes changed parent at least 764 times in a minute, and senders reported 3 to 117 kB/s where they needed up to 411. Links should have moved to TCP. Whether they did is not logged. One guess is that lanes leave a link before its trial of TCP can finish.

**`only-in-flight`.** 0.3 s after a cut healed, one replica took a working link for silent and moved six lanes, while their backlog was on its way. No stall was recorded then. It was not traced further.

## The result of 0.4.0

**The audit does not pass** at commit `ed46e88`. No acknowledged event was lost, and no subscriber got one twice, out of order or after a silent gap.

Each part ran once for each seed, alone on a virtual machine of 8 cores. `crowd` needs 16, so its times say little. `062dba7` differs in one rule for admitting publishes.

| Commit | Seed | Held, of 55 | `BROKEN` | `UNSURE` | Events acknowledged | Delivered | Subscribers | Faults, clock jumps aside |
|---|---|---|---|---|---|---|---|---|
| `ed46e88` | 6303 | 43 | 8 | 4 | 1,436,722 | 7,975,906 | 9,446 | 634 |
| `062dba7` | 4101 | 46 | 4 | 5 | 1,400,442 | 7,544,824 | 9,446 | 653 |
| `062dba7` | 5202 | 43 | 5 | 7 | 1,368,715 | 7,310,976 | 9,446 | 613 |

| `BROKEN` | Seeds | What happened |
|---|---|---|
| `backlog-ends`, `reached` | All | 30 s after UDP was policed on every link, a region still lacked events for 11 to 30 s. Every event arrived in the end |
| `undisturbed` | All | Beside 1,000 stalled readers or 4,000 half-sent requests, others waited up to 7.7 s on that replica. It has a heap of 128 MiB and the first compiler only |
| `not-dropped` | 6303 | That replica then fell behind its neighbours, and closed 451 readers' connections. They lost nothing |
| `not-held-back` | 5202, 6303 | A region caught up while the home's egress was full. 557 and 35 deliveries elsewhere took over 1.25 s |
| `no-second-copy` | 6303 | One event crossed twice on capped links. In `crowd`, on a saturated machine, 679 did |
| `only-in-flight` | 4101 | As a region's cut healed, 183 kB crossed twice: 1.1 and 1.3 times what is allowed for its two feeds |
| `available` | 6303 | The MTU fell to 1,280, and three publishes got 429 about 3 s later |
| `storm-ends` | 6303 | In `crowd`, one subscriber took 35 s, while the machine stalled for 19 |
| `staging` | 5202 | A capped link dropped no datagram, so that scene was too mild |

The `UNSURE` checks are times missed on stalled machines, in `crowd`, `expiry`, `columns` and `trees`. In `trees`, up to 35 publishes a run got 429 while UDP was policed, which is probably no stall's doing.

## After the fixes to 0.4.0

[The testing page](#the-result-of-050) has seeds 6303 and 7404, in that order, at `22ad531d`. Seed 6303 also ran at `5a5d7c0f`, on a machine with several times more work than cores. It held 43, and `recovery` and `delivered` were among them. `not-dropped`, `no-second-copy`, `staging` and `undisturbed` broke.

**`not-dropped`** now breaks in every run, in the scene with full disks. [A fix](bugs/nearly-full-replica-keeps-viewers.md) has such a replica send its viewers away, since they would otherwise miss events that a neighbour has. The check was left as it is.

**The region of 17.** From about 45 s after the restart, its replicas took lanes over from each other again and again, each saying that another had gone silent. Starved processors would explain that, but it was not confirmed.

**The I/O errors** came on the data folder's lock, straight after the audit had shut a file system down and mounted it again. A mount that was still shut down would explain them, and that was not confirmed either.

## The result of 0.5.0

**The audit does not pass.** No acknowledged event was lost, and no subscriber got one twice, out of order or after a silent gap.

Two seeds ran at once on a virtual machine of 32 cores, with 16 each. The second shared its cores with a sweep at the lowest priority. The machine stalled for up to 2.6 s in the first and 62 s in the second, so the times say little.

| Run | Held, of 55 | `BROKEN` | `UNSURE` | Events acknowledged | Delivered |
|---|---|---|---|---|---|
| First | 43 | 6 | 6 | 1,319,400 | 7,201,278 |
| Second | 41 | 6 | 8 | 1,145,650 | 6,257,227 |

| `BROKEN` | Runs | What happened |
|---|---|---|
| `not-dropped` | Both | A replica whose disk has filled sends its viewers to its neighbours. They lose nothing, but the check allows no close |
| `recovery`, `delivered` | First | After every replica lost power, two nodes in a region of 17 were still not well when the audit gave up. It was not traced. That part held when run again on a quiet machine |
| `recovery`, `delivered` | Second | After a loss of power, two replicas got I/O errors from the audit's volumes, and refused to start. That part also held when run again |
| `undisturbed` | Both | Beside 1,000 stalled readers or 4,000 half-sent requests, a replica with a heap of 128 MiB answered others late, with 504, or as not ready |
| `no-second-copy` | First | 1,301 bytes crossed twice on capped links, and 2,341 while UDP was policed |
| `not-held-back` | Second | While a region caught up, others lacked events for 5 s and more, during stalls of about 4 s |
| `staging` | Both | Too few sockets finished their TLS handshakes in time, so those scenes were too mild |

## On the way to 0.6.0

Single parts ran on four saturated cores, so their times say nothing.

**The I/O errors could be the audit's own.** While another mount namespace holds a file system that was shut down, mounting its device again gives the same dead one. A script that held a volume so got `EIO` on its next file. The audit now mounts a copy of the device. The same script could then write, and had lost only its unsynced file.

**`undisturbed`** broke 9 times in `pressure`, on seed 8101. Each was a 429 for a large page of history, beside a user who never read theirs. A heap of 128 MiB had about 2 MiB for pages, so a bystander's second page made it the heavier user. Such a heap now has 6 MiB. The flood of one topic got no bystander refused in that run.

**`not-dropped`** for a while allowed a replica to send readers away while its own disk is full. Keeping them would leave them without events that a neighbour has. In `expiry`, on seed 8102, 20 readers were closed in that scene, all by such replicas. Two had stopped reading, and saw 1006 in place of 1013. The check still broke on those. A second reader judged the excuse weaker than the old check, so it was taken back.

`expiry` on seed 8101 shared its four cores with a build. Its replicas still lagged 90 s after the calm scene, so the audit gave up, and `recovery` and `delivered` broke. With the cores to itself, seed 8102 held both. Its 12 nodes took 3.2 cores when calm.

## Before 0.7.0

Seed 70110 ran on 21a2cff3, on 16 cores of a machine whose other 16 ran other tests. The machine stalled for up to 7.3 s. Of 58 checks, 47 held, 6 broke and 5 were unsure. It checked 1,315,249 acknowledged events and 7,940,575 steps of subscriptions, and found none lost, repeated or out of order.

A first run of that seed does not count. The machine lacked `xfs_io`, so parts of it ended early.

| `BROKEN` | What happened |
|---|---|
| `enters-once`, `no-second-copy` | Each region counted 11 more events from each home than clients had stored, from the first count on, and no byte came twice. These are probably the hidden marks that a new home writes for its revocations. But one region also received 1,802 events twice in the calm storms, where the longest stalls were. And one admitted 258 and 125 events twice under cuts and loss. Neither was traced |
| `not-dropped` | 37 readers were closed. `full-disk-drops-readers` is the likely cause, but they were not traced |
| `undisturbed` | Beside a flood of one topic, 12 publishes of another project got 429 |
| `refused-at-once` | Two refusals took a second, 2.2 s after a home had lost its majority |
| `staging` | Too few sockets got as far as a TLS record in one scene |

## Tracing its second copies

**The 11 extra events** are hidden marks. A cluster that no client had published to counted 11 from each home. So the parts that read the counters now take a first census after forming, and judge each scene against the one before. Leaving the marks out of the counters was not done: the relay reads only an entry's header, which does not tell them apart.

**The 1,802, 258 and 125 are not traced, but have a likely cause.** A puller that stands still for 0.4 s is replaced, and [both replicas then counted the same events](bugs/paused-puller-admits-twice.md). That is fixed, so `enters-once` no longer excuses a takeover. The second copy itself still crosses, and `no-second-copy` will report it whenever a host stalls that long.

The part `crowd` was started twice with seed 70110, on 32 cores with a load average of 120 to 150. Its replicas were seen to lose up to 70% of their time. Both times its publishers' process grew to gigabytes in the calm storms, and the run was stopped before that scene's census. Before any fault, each run logged 16 takeovers from replicas that had gone silent, which fits that cause. It must be repeated on a quiet machine.

## Before 0.8.0

Seed 110127 ran on 9ee0a0ce, on 16 cores of a machine whose other 16 ran other tests. It took 23.5 minutes, two of them for judging. The cores were 92 to 96% busy in the first two rounds, and builds and scenarios shared them at times. Replicas' threads waited for a core for up to 84% of the time, so the times say little.

Of 59 checks, 45 held, 6 broke and 8 were unsure. It made 649 faults, clock jumps aside. It checked 1,354,651 acknowledged events and 7,221,642 deliveries to 10,499 subscribers, and found none lost, repeated or out of order.

| Part | Seconds | Did not hold |
|---|---|---|
| `faults` | 353 | `not-dropped`; unsure of `available` |
| `expiry` | 201 | `not-dropped` |
| `upkeep` | 394 | `refused-at-once`; unsure of `status-beat` |
| `restore` | 125 | `restored-epoch` |
| `people` | 114 | |
| `links` | 213 | |
| `gateways` | 261 | Unsure of `refused-at-once` |
| `idle` | 68 | |
| `pressure` | 136 | |
| `pressure-tls` | 326 | `not-dropped`, `undisturbed`, `staging`; unsure of `answered` |
| `repair` | 225 | |
| `crowd` | 426 | Unsure of `answered`, `available`, `lag-told`, `status-beat`, `not-held-back` and `storm-ends` |
| `trees` | 393 | `no-second-copy`; unsure of `available`, `reached`, `backlog-ends` and `not-held-back` |
| `values` | 80 | |
| `spill` | 67 | |
| `columns` | 152 | |

| `BROKEN` | Cases | Cause | Now |
|---|---|---|---|
| `restored-epoch` | 31 of 138,611 | [A sound replica became ready 0.8 s before its home recovered](bugs/starting-replica-serves-an-ending-epoch.md) | Fixed where it has heard the copies |
| `refused-at-once` | 8 of 5,462, and 11 unsure | A follower believed in a deposed leader. See below | Fixed |
| `not-dropped` | 33 of 64,031 | Each was on a replica whose disk was full, from 0.3 s after it filled. The two slow readers among them noticed seconds later | `full-disk-drops-readers` |
| | 6 | Stalled readers were closed as 1,000 woke. See below | The likely cause is fixed |
| `no-second-copy` | 1 of 160: 26 events, 74,032 bytes | Sydney logged one link as silent in that scene. Its sender was a region of one, which then waited for a core 70% of the time | `stalled-region-looks-cut` |
| `undisturbed` | 3 of 156,297 | Other projects' publishes got 429 after 0.15 s, 5 s into a flood | `known-overload`. Not traced |
| | 1 | An event stream was closed before its first frame, amid 4,000 half-sent ClientHellos | Probably a storm's surplus, which is turned away unread under TLS. The record cannot show that |
| `staging` | 1 of 234 | 1,890 sockets finished a TLS handshake in 15 s, and the scene needs 2,001 | Too few free cores |

**`refused-at-once`.** Two replicas held publishes for up to 3.3 s after the majority had died, though they said `cut_off` from 2 s on. They had been removed as voters, which was a false lead: a scenario of that passed. So was the door, which waits only 0.7 s. A build that printed each lane's next hop showed them sending to the last voter after it had stepped down. On a busy host a leader steps down 1 s later, and a follower gives it up 1 s later again. The deposed leader handed each publish back, and it was sent there again until its deadline. A publish that comes back is now refused if its home has been given up. `LostMajorityTest` failed on 8 seeds of 8 before that. The two refusals of seed 70110 look the same.

**The six readers.** Each was closed inside a large event, within 4 s of the waking, and the replica logged no trouble with its disk. One path closes a reader with no log line: its frame found the spill file's queue full. Large frames wait for that queue unless the disk has finished no write for 500 ms. But one thread does the reads too, and 1,000 waking readers each queue one, so a busy disk looked hung. A read now counts as progress. This was found by reading, and `SpillFileTest` shows the mechanism. No run has shown that it was this one's cause.

**Full disks.** The contract lets a replica that cannot keep up with its neighbours send viewers away, and `not-dropped` allows no close. No replacement was found that is as strict: any would pass records that this one fails, and would also have to excuse a slow reader's 1006. So the check stays, and the audit cannot pass while a full replica cannot serve viewers from a neighbour's log.

**Seed 70110's second copies did not come back.** In `crowd` no event was admitted twice and no byte came twice, among 997,562 relayed events, through storms, cuts and loss. That fits the earlier guess, and does not prove it.

**Also seen.** After a loss of power, a replica warns that it cannot read the file of departed gateways, which was empty. Under TLS, each socket that is closed with an unread page makes Netty log a warning.

**The unsure checks** of `crowd` and `trees` came while threads waited for a core most of the time. `available` in `faults` may be more than that: 3 s after one of Sydney's three began to starve, just after another had woken from a pause, 48 publishes got 504 or 429. It was not traced.

### Parts that were played again

These had the same seed, and the fixes above. They are no second whole run.

| Part | Cores | Result |
|---|---|---|
| `restore` | 4 | All held |
| `upkeep` | 4 | `refused-at-once` held. Unsure of `drain-spread`, in 10 closes |
| `pressure-tls` | 4, and then 8 | All held, both times |
| `trees` | 4, saturated at times | The unsure checks held, and one late status was unsure. `no-second-copy` broke on another case: 154 bytes came twice on capped links, with no link logged as silent. That was not traced |
| `faults` | 8 | Ended after 69 s, by a fault of the audit. See below |
| `faults`, once that was mended | 8, partly shared | `not-dropped` broke 12 times, the first 0.2 s after disks filled. Unsure of `status-beat`, and again of `available` and `reached` in the starved scene, with 24 publishes and 19 deliveries. So that is probably no accident |

**The audit gave up too soon.** A replica that had been paused for 7 s answered `/readyz` with 200, and then with 503 for 2.5 s while it caught up. The audit wants two 200s in a row, but gave up at the first such pair, after 0.8 s of its 90. `recovery` broke, and `delivered` with it, since the part ended there. It now waits for two in a row within the same limit.

## After the last fixes

Seed 110128 ran on bef11ca8, on 16 cores of a machine whose other 16 ran other tests. It took 22.6 minutes. Of 59 checks, 53 held, 2 broke and 4 were unsure. None of 1,391,685 acknowledged events was lost, repeated or out of order.

| Check | What happened |
|---|---|
| `not-dropped` broke | 32 readers were closed. The first four were in `faults`, at one moment. `full-disk-drops-readers` is the likely cause, but they were not traced |
| `no-second-copy` broke | 214 bytes in `links`, and 1,424 in `trees`. Neither was traced |
| `answered`, `available`, `status-beat` and `reached` were unsure | The machine stalled for 1.4 to 5.4 s at those times. The 3 failed publishes were in `faults` again |

A model that wrote none of the code then tested aa10d296 with a checker of its own, on six replicas and a gateway. It recorded 192,447 acknowledged events and 965,255 deliveries through 52 faults, and found none lost, repeated or reordered. Of its 21 promises, 16 held and 4 were not exercised. One broke: 6 of 324 refusals took over 1.1 s, and up to 3, which is `known-overload`.

The upgrade from 0.7.0 passed at 06c343ea, with 1,128,224 events, no failed publish and no reset.
