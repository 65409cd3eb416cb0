# The checks that changed since 0.7.0

A test or judge may be eased only where a planned change calls for it. A wrong one must be replaced by one as strict. A model that wrote none of the changes read each one from ba699b99 to 210ef5d2, and these are its verdicts. They come from reading, unless a run is named. It did not read the harness line by line (`World`, `Machine`, `Wires` and the like).

- **As strict:** it fails whatever it should have failed before.
- **Planned:** it asks less, or asks something else, and the plan or the contract says so.
- **Weaker:** it asks less than that allows.

## Weaker

| Check | What it no longer asks | Now |
|---|---|---|
| `HealthTest`, the slow disk's neighbours | Lag under 400 ms. The limit had become 450, and 400 was left to a marked test | **Partly put back.** The median of 41 seeds must be under 400, as it was at four seed shifts. Of 40 seeds, 13 gave 409 or 410, so the old test passed by luck. A ceiling of 450 for all 41 was tried, and one shift broke it with 459. So only the first test's seed has that ceiling, and the bug stays open |
| `HealthTest`, the slow disk's readiness | Not ready at 5 s. It was asked at 2 and 3 s | **Partly put back.** It is asked at 2, 3 and 4 s, which held in all 40 seeds. At 5 s, 11 were ready again. With no duties left, such a replica is ready most of the time, though its disk is as slow as before |
| `LinkFaultTest.theOnlyLinkLosesOneInTwoHundred` | Each of five seeds under 600 ms. One may now take up to 900 | **Still weaker.** Seeds gave 640 and 778. The limit of 300 for the median and the first seed stays, and 600 for all is a marked test |
| `BottleneckTest.aHomeShedsCopiesBeforeAPlanCanLand` | Its one seed under 1,000 ms. That is now asked of the median of five, with a ceiling of 1,200 | **Weaker for one run,** which gave 1,034. The limit is kept in the form that the other tests of routing have, and 1,000 for all is a marked test |
| `SpikeTest.aSpikeOnSlowDisksEndsWithItsCause` | Its one seed meets all three limits. Now five of seven must | **Still weaker.** The limits are the same, but two seeds may miss by any amount. One stored 46% where 80% is asked. A marked test asks it of every seed |
| `Viewer`, for watchers | That the first value on a new connection is of no earlier epoch, if the home's machines were replaced between the two | **Narrowed.** The contract lets an unfenced old home serve its own clients. The excuse covered any process. It now needs an old machine of that topic's home, or a gateway of that region which uses one |
| `RelayJudge` | Each datagram from an old machine counts as a failure of the new machine with its id, which excuses second copies | **Narrowed.** It now counts only until the receiver shuns that machine's tenure. An emptied old machine has none, and keeps the excuse. Only worlds with old machines are affected, and 0.7.0 had none |
| `StrayTest.norIfItIsStillRunning` | That the epoch is kept whoever leads. The sound replica is now made a follower | **Still weaker.** If it leads, a new test asks only that numbering goes on, and the viewers get a reset. By its author's runs, 0.7.0 failed the old test at 3 of 12 seeds. No marked test asks for the old outcome |
| `RebuiltLevelTest` | The marked test that a home rebuilt alone has its former level was dropped with its row. Such a home is at level 3 of 4 (run) | The row's four symptoms are gone, and a test says so. Level 3 takes undated tokens, so **a test was added:** this home takes none in 120 s |

## Judges

| Judge | Change | Verdict |
|---|---|---|
| `OrdersJudge` | Accepts what the home's log says, or said within one review | Planned. A lost or restored log excuses nothing, and `SettingsJudge` still holds each log against the orders |
| `OrdersJudge` | Accepts the file with which that review began | Planned, as one review's delay |
| `SettingsJudge` | Accepts an ordered list of a home that has never had settings | Planned (seed 960186). Any earlier order will do, but the check on frames is unchanged |
| `Crossings` | Ignores a sender that the receiver has removed | Planned |
| `Crossings` | Follows no piece of a lane that the receiver lacks | As strict. Its author did not list it. The piece is still judged as a copy |
| `RelayJudge` | An old machine's pulls are not its region's, and a datagram from an unlisted one is lost | Planned, with the fence |
| `Judge` | Orders old machines' epochs before the new machines' | As strict. With no replacement, nothing moves |
| `Revoker` | An undated token may be refused once level 4 is reached, and must be there | Planned. Not listed by its author |
| `LostBranches` | Also empties a folder that says "fenced" | As strict. The judge must still agree that its history is lost |
| `Nemesis` | Does not lose a replaced home again before another region has found it | Planned: the promise needs a region that knows. Not listed by its author |
| `LevelJudge`, `Silences`, `ValueJudge` | Follow the code, or are unchanged | As strict |
| The audit | No excuse for takeovers | Stricter |
| The audit | 0.05% more for expiry, and an unjudged census after forming | Planned |

Ten of the relay's mutants were run again, and all were caught, four of them by `Crossings`. For those of settings and residency, this entry relies on [their author's run](judging-settings.md).

## Scenarios and other tests

| Test | Verdict |
|---|---|
| `SameAnswersTest` | As strict about the gateway, whose reset must now agree with the replica's store. It no longer trips on `shared-page-serves-an-expired-cursor`, which has its own row |
| `CrowdedDiskTest` | As strict. `SHORT` passes only on a disk that has lost a quarter of its size, and two assertions are new |
| `OrderedListsTest` | As strict. Its set-up waits for the order, where it waited 4 s |
| `HoldEvidenceTest`, `StragglerTest`, the holds of `StrayTest`, `LyingServerTest` | Stricter |
| `FormationTest`, `OtherHistoryTest`, `NonKeeperTest` | Planned: a sole voter waits for its neighbours |
| `LoggedSettingsTest`, `LateExpiryTest`, `OperatorsTokensTest`, `rebuilt-home`, the hooks' tokens, the outbox's pulse | Planned. The inverted tests also ask for the cure |
| `HeavySeedsTest` | Three marked tests of seeds are gone. Three scenarios replace four seeds. Seeds 960016, 960147 and 960186 have none |
| `GatewayCertificateTest` | Planned. An old machine must be reachable though no file lists it |
| `Strays` | As strict. A restored file's birth is now later than every original's, as on a real disk |
| `FileFaults` | As strict. It splices no folder of a machine that has no backup |
| Tests and mutants of levels 1 and 2 | Planned: they went with their code. Those of what such a release left on disk remain, with stand-ins. `UpgradedRevocationsTest` no longer plays a rolling restart |
| Mutants that now name one test | As strict. Their mutations are the same |
| Marked tests | They no longer run in CI. They could not fail there |

## Further excuses that were proposed

One or two seeds of `settings` in 100 [still stop on a judge](judging-settings.md). Five changes were meant to end that.

| Change | Verdict |
|---|---|
| `Amendments` tells a lost record which homes have segments on its disk | **Taken.** The server does just that, in `FolderTraces.homes`, so the stand-in was wrong. No judge changes. Seeds 1 to 30 and 8400138 pass with it |
| `OrdersJudge` lets a borrowed record have what any process has in force | Refused. That includes dead and stale processes in any region, so one stale record would excuse a widening everywhere. A sound rule would name the lender |
| `SettingsJudge` no longer holds a borrowed record's regions against those last known | Refused. Objecting to such a record is how seed 8400007 found [a real erasure](bugs/borrowed-record-erases-a-copy.md), and part of that fault is left |
| `Crossings` ignores a piece for a replica that has dropped the home | Refused. Those bytes do cross twice, and the change would also pass any number of copies to such a replica. Only the first copy needs an excuse |
| `ResidencyJudge` waits 4 more minutes for a removed home to leave a disk | Refused. The server's 4 minutes count from its start, and this wait would cover every removal. With it, seed 960053 goes on to break "an event is kept for the whole retention", which **nobody has traced** |

## Would a refusal end a case outside the fault model?

No product code was changed for this, and nothing was run. The manual says that Lantern sees the same bytes in each case, and so cannot refuse. That is too strong for four of them.

| Case | Finding |
|---|---|
| `unclaimed-board-shows-a-stranger` | **Refuted.** The replica knows that the topic has no owner. [Its own entry](bugs/unclaimed-board-shows-a-stranger.md) says that a field in the frames would end it, and that breaks no program. It is a bug with a fix that was not built |
| `old-epoch-takes-other-topics-cursor` | One new epoch for each lane that began under 0.4.0 would end it. That resets those viewers once, and an upgrade must keep cursors. So it is a choice |
| `stale-snapshot-believed`, `known-misdescribed` | A client could refuse a snapshot with no cursor, or an event with no checksum. Both would break programs that follow the manual. So these are choices too |
| `witness-skips-before-its-verdict` | The argument stands for a region that is cut off. Where a verdict is only slow, a longer wait would trade the skip for a delay |
| `old-image-loses-publishes`, `known-1-rollback-unseen`, `rebuilt-homes-inherit-a-rollback`, `seals-miss-some-rollbacks` | They stand. The only refusal makes every power cut wait for an operator |
| `reverted-replica-gives-numbers-again`, `drill-folders-take-publishes` | They stand. A refusal would let one replica of three stop a home |
| `future-cursor-is-reached` | It stands while clients build cursors from an epoch and a number |
| `revert-repeats-tls-nonces`, `eventsource-2-skips`, `future-iat-works-later`, `old-backend-fools-the-pulse` | They stand |

## A second reading, to 744f70aa

Another model, which wrote none of them, read the later changes, and parts of 7fddf323, 210ef5d2 and 1b8a4cd6. It ran nothing.

**`Formation.giveUpLeftovers`, as of 744f70aa, can delete acknowledged events.** A home can rightly have lanes of different roots, [as one that 0.5.0 and 0.6.0 formed together does](forming-on-an-order.md). Restore it as the guide says, from one backup beside empty folders. Every lane is then a lone copy. Once a lane with a root works, each lane of another root, or of none, that has yet to recover is erased. Before, it waited with its data. [Nearly this rule was once rejected](bugs/lanes-of-two-formations.md) for that reason. A home of one root is safe. A sound rule would give up only a root that has already given way in another lane. It has since been narrowed to that, with no test of a home of several roots.

| Change | Verdict |
|---|---|
| `RelayJudge`, `old-machine-displaces-a-link` | It was weaker: for 500 ms after any datagram from an old machine, `Crossings` saw none from the new one. **The excuse is gone,** since [the bug is fixed](bugs/old-machine-displaces-a-link.md), with scripted tests and two mutants. The other excuse for old machines is in the first table |
| `ReplacedHomeTest`, the rollback of a file | **Weaker in one of four cases.** With other ids, what follows putting the file right is now only in a marked test. So CI no longer asks that the fence holds then |
| `TabVersionsTest` | Stricter: a marked test is now a plain one. Its comment still says 10 s |
| The three tests for mutants, in `FormationTest`, `StrayTest` and `RestoreTest` | As strict. The mutations are the same, the former tests stay, and each new one asserts an outcome that a client sees |
| The mutant of `giveUp` | As strict. It now disables both callers, and the later one has a mutant of its own |
| `Strays`, `FenceFileTest`, `HttpTransportTest`, the chart's pulse | As strict. Only set-up or names changed |
| `HealthTest` and `RebuiltLevelTest` in 1b8a4cd6 | Stricter than just before. `HealthTest` is still weaker than in 0.7.0, as said above |
| Presence | No way was seen to unlist a member early. But steps of 2 s round the least stored time up from 5 s to 6, past the 5 s for which a new leader listens. One election can renew it, against the comment on `storedSeconds`. If the leader dies just before a member lapses, the worst stay is about 46 s, and not the listed 42 |
| The fence's addresses, `CondemnedEpochs`, `Origin` | No loss or wrong answer was seen, beyond those that their entries leave open |

## A third reading, from 81d68029 to b4fe8ef9

A third model, which wrote none of them, read the changes to tests, judges, mutants, the audit, the manual and the design notes. It built and ran nothing, and read few of the tests that are wholly new. "Planned" here means the plans for slow hosts, for half the processor and for feeds.

### Weaker

| Check or promise | What it no longer asks |
|---|---|
| `FenceJudge`, `isMissingFromFiles` | That a sound home is never fenced. The excuse is narrow: one script sets it, it never covers a replaced tenure, and that script asks for the cure. But the plan for the fence said that the new home never stops for old machines, and now it may |
| The fence's promise | "For good", of a home that no region remembers. That case was an open bug, and is now an exception. The promise does not say that the newest home may stand aside |
| At most a quarter of a region is unready | It is half for starved hosts. The plan warned that letting more hosts shed made a cascade. One run of six replicas is [the reason](one-rule-sends-viewers-away.md). The quarter keeps its test and a stricter mutant, and no test of the half was found |
| A frozen forwarder holds an entry up only briefly | `ForwardingTest` still asks for 80 ms, but its lane is light. A heavy one may take 700 ms in `HeavyLaneTest`, and at full load every lane is heavy. The plan was that nobody waits for a slow forwarder |
| `HostJudgeTest.aBacklogOnWhichItGainsNothingExcusesNothing` | A verdict within 10 s. Its helper now plays 60 s |
| The mutant "a replica is compared with those who have duties" | It was deleted, but its rule is still in `Usual.of`. Its test's waits of 62 ms are now far under the limit, so that test no longer guards the rule |
| `FrontBalancer`, in the starved scenes | Publishes avoid a slow replica from the moment that it would end connections. Real pools leave one answer at a time, and new connections still reach it. So the scenes flatter acknowledgements and refusals |
| The guide to lanes | It no longer advises eight where links can run short. Stripes match eight lanes only in the simulator. One real run, before the last fix, fell 14 s behind against 3 |
| The admin port | A later request on a connection has 30 s to arrive, where it had 10 s from its first byte |

### Planned, or as strict

| Check or promise | Verdict |
|---|---|
| Four cases deleted from `HostJudgeTest`, four more mutants, `SlowHostTest`'s three slow hosts of five, and the limits for `processor` | Planned: a host is judged by a fact. A leader that is slow by its own work now keeps its lane until it waits 200 ms over, where that was 10 |
| `SlowHost.busy`, in five tests and the cold replica's | Planned, with the same assertions. But `busy` uses all of its one processor, so nothing can count as withheld. These tests cannot show that a real busy or cold replica is never taken for starved, and real leaders have been |
| Viewers go only 1 s past the limit, under one budget; a late port passes some over | Planned |
| `CatchUpTest`, from 1.2 MB to 4.35 | Planned: the window of a home's only lane is four times as large. The slack is the same, and the load grew with it |
| One entry in flight, and its mutant | Planned. Seven mutants replace it. Two random worlds in three now overlap every batch, so fewer play the path of a light lane |
| `/readyz` may pass a stuck core for 250 ms more | Planned, and tested |
| The outbox sends edits after their reset | Planned. Its tests are unchanged |
| A link takes a new process only after 0.5 s of silence | The price of a bug's fix. No test was eased |
| `Judge`, `Viewer`, `TokenHolder`, `Auditor`, `Batches`, `ValueJudge` | As strict for topics. Their exceptions are for feeds' parts, which have rules of their own |
| `RelayJudge`; the marks taken from `inALargeRegionToo` and `ReplacedHomeTest` | Stricter |
| The other mutants that moved, or name a new test | As strict |
| `ReusedConnectionTest`, `AdmissionTest`, `EveningTest` | As strict about the port and the rule. The first no longer plays the two together |
| `PureCoresTest` | As strict. It allows `Instant`, and forbids `Instant.now` |
| `Strain`, `RandomWiresTest`, `BatchTimeTest`, the clients' clusters, and readers that decline deflate | As strict. They keep their former workloads |
| The audit | Stricter: feeds, deflated input, and values compared byte for byte |
| `LatePortTest` | New. By its author's account, one bar and one load were lowered after they failed, before they first landed |

### Can standing aside stop a sound home?

Yes, and in more cases than [its entry](bugs/unheard-home-is-not-fenced.md) gave at 432803d1. No way was seen for it to lose an event.

- **A home forgets that it was found.** Virginia lists it and has copied it. Sydney missed its order, and lists an earlier replacement that still runs. Once Virginia has been out of reach for 10 s, the home stands aside until Virginia is back.
- **A restore can stay fenced.** A backup stops counting as a copy as soon as any replica abroad takes its tenure for the home's. If it first meets one that missed the order, it is never taken back, until it is marked again.
- **Its own tenure counts as a successor.** Only `yours` keeps a home from standing aside for itself. No plain way past that was found.

### What followed, to e83c2c53

| Change | Verdict |
|---|---|
| `CatchUpTest`, the mutant of duties, and the guide to lanes | **Put back.** The limit of half a region now has a test and a mutant |
| `HostJudgeTest`'s backlog | **Still weaker.** The 10 s are back, but the wait is 457 ms. The real figure of 257 needs about 22 s, by its author's account. That follows from the planned limit |
| The fence's promise | It now says that the newer home may stop. **It is weaker than the contract:** until an abandoned replacement has stopped, another region may pass it publishes, which are lost. The contract excuses only an old home's own clients |
| A home keeps that it was found | It ends the first case above, and the third, for ordered homes. It has no test. Such a home is not fenced at all if every region later forgets it, and the guide no longer warns of that |
| A silent successor is named | A new home that names no predecessor now stops for a dead replacement too, until a region dials it |
| Suspect folders are taken back again | That eases the second case above. `soDoOldFoldersThatHaveBegunANewEpoch` is marked, so its bug is open again, as it was at 81d68029, and is listed |
| `ReplacedHomeTest`'s `assertFencedForGood`; `RecoveryTest`, with 80 events | Stricter, and as strict |
| Mutants of the fence, stripes, admission and settings that name other tests | As strict: the rules broken are the same, and the former tests stay. But `HiccupTest` no longer makes a queue stand. And in the former test of settings, the other regions never hear the restored log, which **nobody has explained** |

## A fourth reading, from 8405e460 to a4f286e0

A fourth model, which wrote none of them, read the changes to tests, judges, models and mutants. It also read the known issues, the promises, the API's page and the libraries' pages, but not the other guides. It built and ran nothing.

### Weaker

| Check or promise | What it no longer asks |
|---|---|
| `Crossings` | That a piece crosses once to a replica which is barred from its home. Any number of copies to that replica passed, for which a like change was [refused above](#further-excuses-that-were-proposed). **Since narrowed:** the second copy must reach a replica that is not barred |
| `UntoldSocketsTest`, both tests | That the lobby copes by itself. The limits are the same, but the neighbours now say that they have room. A storm on every replica keeps a row, and has no marked test |
| `BroadcastsTest`, while packets are lost | Exactly four more copies. One to four now pass |
| The console's demo board | `live` within 3 s. It has 60 s, which still catches the bug, since that was permanent |
| The simulator's lobby | That viewers cannot be told from publishers. All now count as browsers, so the starved scenes no longer play viewers behind a TLS proxy |
| Two mutants, of the leader's queue and of a backlog's steps | To be caught by a scenario. Their successors name unit tests of the formulas |
| Refusals within 1 s | A link's queue held a publish for at most 1 s, and now holds it until its deadline of 3 s, unless it is a heavy one for another region. Queues refuse early only once they have stood for 1 s. **That is further from the contract.** The known issues also dropped that a refusal from another region can take over a second, though that wait remains |
| A busy replica answers an event stream with 200 and `retry:` | Under TLS, it may now cut a browser off before the handshake. **That departs from the contract.** Chromium dials again, Firefox is spared, and [Safari was not tried](turning-a-crowd-away.md#wrong-guesses) |
| A client leaves a silent socket after 4 s | It takes 12 s if the replica was late before it froze. The contract allows that, but the client's page still said 4 |
| The fence | By its author's account, standing aside begins 3 s later, and an abandoned replacement that may be the first is only shunned |

### The rest

| Change | Verdict |
|---|---|
| `GreedyClientsTest`'s pipeline | As strict: the bound is the same, and the crowd now really waits on that thread |
| `DatagramSocket` | As strict, but for the machines that share an id. It now forgets the largest size at a restart |
| `FaintEvidenceTest`, `PublishTest`, the outage in `connection.test.ts`, `scripts/check-release`, CI's 2,000 seeds | As strict |
| `seals.test.ts`, `Judge`, `CountersTest` | Stricter. `CountersJudge` is off in random worlds, where it fails 2 of 90 |
| The fence's mutants that follow renamed code | As strict |
| The admission models, `ProposalQueueLimitTest`, and the mutants of deleted code | Planned. The models' loads and limits are the same |
| `LatePortTest`, `Onlooker`, `ClientTimersTest`, `FirstBytesTest`, `PastCapacityTest` | Planned. The model clients wait and dial as the real ones now do |
| Pings with `next_bytes` and no large frame; quicker redials | Within the contract. The waits are still random |
| The shorter pages of the API and the libraries | Details went, but no promise was seen to go |

No way was seen for the changes to the fence, the relay, publishing, delivery or the port to lose, repeat or skip an event. But seed 1717 of `faults` then still broke "a committed entry is never replaced" in a home that was replaced twice, and this reading did not trace that. The three new fields, in stored outcomes, credentials and heartbeats, each end a message or a list's item, where 0.7.0 skips them. No new test was seen to depend on the scheduler.

### The known issues

"Overload" had 24 rows in 0.7.0, 28 at 8405e460, and now has 14. None of the 14 that went was merely moved.

| Rows | Evidence |
|---|---|
| 7 | The marked test runs unmarked in CI, with the same limits. One is a flood's slowing a quiet project in a model. On real processes that [got worse](../docs/known-issues.md#overload), and `known-overload` now says so |
| 4 | Unmarked with the same limits, but in `HeavySeedsTest`, which CI does not run |
| 2 | They had no test, and now have: the late port, whose cliff has only moved to about 11 s, and the allowance for compression |
| 1 | `pages-time-out-on-a-starved-replica`, with the added premise above |

Two rows that stay were narrowed, and have lost their marked tests: a publisher inside a storm, and a padded `close_notify`.

Eight rows went from other sections. Four were fixed, each with a test: the two of lost events, catching up on full hosts, and a narrowed list's wrong error. A feed's reader went on a measurement. **Three were moved to the limits, and not fixed:** waits after read errors, a large region with few lanes, and a token's topics over several processes.

`slow-disks.test.ts` wanted a 429 within the first 2 s of its spike, which a busy machine could no longer cause. The spike now grows until one comes. A second reader found the recovery, which is what it tests, held to the same bar. It no longer bounds how much is let in before the first refusal. `HostTrafficTest`'s old cases now say that peers lose packets too; that had no second reader.

`Nemesis.emptyRefusedBackups` empties a new machine that rightly refuses an old one's damaged backup, once the faults have ended. `files` seed 45 needed it. A second reader found that it does what the refusal tells an operator to do, and changes no judge.

## Three excuses narrowed

The excuses of `Crossings` for a barred replica, and of `RelayJudge` and `Viewer` for old machines, now cover only what their rows above say. None of the three then objected to any of these worlds:

| Worlds | Result |
|---|---|
| CI's 30 seeds of `settings`, and its 401 of `faults`, `columns` and `files` that may replace a home | All passed. They replaced 263 homes |
| With `-DreplaceHomes=true`: 260 of `faults` from 8820001, 60 of `files` from 8810001, and 40 of `columns` from 8800001 | One failed, on another judge. They replaced 274 homes |

No mutant shows that a narrowed judge catches what the wider one passed.

**Seed 8800032 of `columns`** broke "no epoch ends without cause" at 3.9 s, before any home was replaced. Lisbon lost its disks and formed again, and one of its two replicas then lost power. Lane 0 started a new epoch because another region held entries that it lacked, and lane 1 followed. `SealJudge` found no cause for the end of lane 1's epoch. That is a reset, and no lost event. It was traced no further.

## A last reading, from 9ee0a0ce

A model that wrote none of these read the changes to the audit, the judges and two tests that raced.

| Change | Verdict |
|---|---|
| `StalledReadersTest`, the failing disk | **It was weaker.** A server that closed every reader as it stalled would have passed. The old wait for 12 open readers cannot come back, since one is rightly closed whenever its socket takes more. The case now checks the bytes of all 12, and that a reader who then stalls alone gets every event. It passed 19 runs beside two busy loops a core. The reader wrote that, and nobody else has read it |
| Its other cases | As strict. A reader that is closed early still fails when it is read. The slow disk is stricter: it finishes no write, where it could finish 24 |
| The spill file's still clock, in all the port's tests | As strict about what they assert. None can now meet a disk that is taken for hung, so only `SpillFileTest` covers the 500 ms, and no port's test shows that the real clock is passed |
| `SickReplicaTest` | As strict: the steps, limits and JVM options are the same. Its replicas now take processors from tests that run beside it |
| `Crossings`, `RelayJudge`, `Viewer` | Stricter. Each adds a condition to an excuse. `RelayJudge` asks the server's own `shuns`, so a server that never shunned would keep the old excuse, and no more |
| `Machine.noteCopy` | No judge changes. It does what `FenceFile.noteCopy` does |
| The audit's `rejoin` | **Slightly weaker.** It needs two 200s in a row within the same time, as before, but may now try again. A replica that answered 200 and then 503 used to fail the recovery, if the two requests happened to straddle the change. No promise was seen to forbid that just after a pause, but the change covers restarts too |

## What a new draw of the worlds exposed

The fence's file is now written at other moments, which redrew the simulated worlds. Two of CI's 2,000 seeds of `faults` then failed, and one mutant survived. Taking the fence's changes out made both seeds pass, but only by drawing other worlds, so they stayed in. No server code was changed for these.

| Failure | Cause | Change |
|---|---|---|
| Seed 730: a home never became ready | [An open bug](bugs/forgotten-home-fences-its-backup.md) | **Weaker.** 20 s after the faults end, a restored home's folders are emptied if all that hold its lanes are fenced as replaced, and no disk has found a later home. A marked test asserts the promise |
| Seed 1489: a second copy | Sydney sent Lisbon an order to subscribe at 45,396 ms, while that path was silent. It gave Lisbon up 10 ms later, and asked Mumbai. The order waited in a full link's queue and arrived after 1,321 ms, so Lisbon sent the entries too. The judge gives a sender that was given up a lease and a trip to stop. It counted a slow path's delay in that trip, but no queue, and the excuse ended 65 ms too soon | **A wider excuse,** only where the way back has a queue of over 1 s. `Silences.toldAtNanos` then counts the queue in place of the lease |
| "A later term is no reason to vote for another history" survived | Its scenario catches it in 2 worlds of 7, and its one seed had been lucky | Stricter. The scenario is played from 10 seeds |

The puller in seed 1489 need not have subscribed over a path that was already silent. Mending that would have redrawn the worlds again, and an order that is sent just before a silence could still wait as long.

**Seed 8800032 of `columns`,** looked at again: lane 1 began an epoch as it recovered, and 5 ms later ended it because others held history that the home had lost. The judge finds that the ended epoch had lost nothing, so that reset is needless. It has a row in the known issues.

### A second reading of those three

A model that wrote none of them read aa10d296. It ran nothing.

| Change | Verdict | How to narrow it |
|---|---|---|
| `StrayTest` | Stricter. The former seed is the first of the ten | |
| `Nemesis.emptyIfStranded` | **Weaker, and a little wider than its bug,** which has a row and a marked test. `FenceJudge` still asks at every turn that no sound home is fenced, and a backup that some disk could take back is left to fail. But it asks only that no disk knows of a later home, not that one was lost. A server that never recorded the new home, or wrongly forgot it, would pass in the seeds | Remember which disks have ever found a later home. Require one, and that each has been replaced since. Count how often it acts |
| `Silences.toldAtNanos` | **Weaker, and promise 4's words do not cover it.** Seed 1489's entries were sent because of a late order, which the puller need not have sent. The known issues list rare second copies in general, but this cause has no marked test. The excuse grows only by the queue's excess over 1 s, and only after a silence or a reported loss. It grows whether or not an order is in that queue. No subscriber gets an event twice | Extend it only to the arrival of an order that is queued when the sender is given up. Add a marked test, or stop subscribing over a silent path |

Both were then narrowed. `toldAtNanos` is as it was. `Silences.heardLateOrder` instead excuses the 10 ms after an order to send arrives, if that left before the silence ended. The second copy has a row in the known issues, but no marked test. `emptyIfStranded` now also needs another region to have lost a folder that had found the new home. The reader has not seen these two changes.

It also read these, and found no way to lose an event, answer wrongly or stop a home:

| Change | Note |
|---|---|
| cfdbc528, which records that a folder is a copy | If the disk refuses that write, and the process dies before a later one succeeds, a backup of a replaced home stays fenced until it is marked again |
| 06c343ea and bef11ca8, in `RateLimit` | They change only when viewers are held back. The known issues say that a network which fills slowly loses packets for 7 s or more first. At a steady rate, losses in under half of the rounds never start a limit |
| 3f948a43, the failing disk in `StalledReadersTest` | Stricter. The first reader must still be closed. Every reader's bytes are now checked, and a later one that memory can hold must get all its events |
