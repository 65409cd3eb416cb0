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
| `Viewer`, for watchers | That the first value on a new connection is of no earlier epoch, if the home's machines were replaced between the two | **Still weaker.** The contract lets an unfenced old home serve its own clients. The excuse covers any process, another region's too. It should ask that the process be an old machine, or a gateway of one |
| `RelayJudge` | Each datagram from an old machine counts as a failure of the new machine with its id, which excuses second copies | **Still weaker than its comment,** which says "until it knows of the new home". The code does not ask what the receiver knows. Only worlds with old machines are affected, and 0.7.0 had none |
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
| `RelayJudge`, `old-machine-displaces-a-link` | **Weaker,** and added after a seed failed, with no fix. For 500 ms after any datagram from an old machine, `Crossings` sees none from the new one to that process. `WanLink` drops only those of the former session, which may be the old machine's. So datagrams that were taken go unjudged too, as first or second copies, for as long as the old machine sends. Only promise 4 is affected, in worlds with old machines. No marked test shows the bug |
| `ReplacedHomeTest`, the rollback of a file | **Weaker in one of four cases.** With other ids, what follows putting the file right is now only in a marked test. So CI no longer asks that the fence holds then |
| `TabVersionsTest` | Stricter: a marked test is now a plain one. Its comment still says 10 s |
| The three tests for mutants, in `FormationTest`, `StrayTest` and `RestoreTest` | As strict. The mutations are the same, the former tests stay, and each new one asserts an outcome that a client sees |
| The mutant of `giveUp` | As strict. It now disables both callers, and the later one has a mutant of its own |
| `Strays`, `FenceFileTest`, `HttpTransportTest`, the chart's pulse | As strict. Only set-up or names changed |
| `HealthTest` and `RebuiltLevelTest` in 1b8a4cd6 | Stricter than just before. `HealthTest` is still weaker than in 0.7.0, as said above |
| Presence | No way was seen to unlist a member early. But steps of 2 s round the least stored time up from 5 s to 6, past the 5 s for which a new leader listens. One election can renew it, against the comment on `storedSeconds`. If the leader dies just before a member lapses, the worst stay is about 46 s, and not the listed 42 |
| The fence's addresses, `CondemnedEpochs`, `Origin` | No loss or wrong answer was seen, beyond those that their entries leave open |
