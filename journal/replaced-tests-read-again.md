# Replaced tests, read again

A model that wrote none of the changes read the tests, judges and mutants from bfbff610 to cd7f58f7. These verdicts come from reading. It ran no mutant. No mutant was dropped.

## Weaker

| Test | How | What became of it |
|---|---|---|
| `rollout-gap.test.ts` | It wanted 200 in five rounds, and then anything but 503 in one. So a 502 or 504 passed | It now fails on any 5xx. One round stays, with many requests in it |
| `StaleListsTest` | An order has 7 s, and had 3 s before settings were in the log. At bfbff610 it was repeated until done | It stays. The time is a cost of that design |
| `OrdersJudge` | It only adds to the judges of bfbff610. But unlike the rules before 38702810, it skips a change from one lost record to another, and a start with no record reopens an order | It stays |
| `guides.test.ts`, which is new | 7230432f retries publishes, `members add` and `move` after any error, and lets `status` call a replica sick. A wrong key still fails it, but a step that fails once does not | It stays |
| `SickNeighbourTest`, which was new | 7aebbb83 deleted it, since it failed only by chance | `cold-neighbours-fail-a-rollout` has no test |

## Accepted

| Change | Why |
|---|---|
| Two cases of `UpstreamTest` | The jump has 2.3 s and not 0.1 s, but may not come before 1.9 s. The old bound required the skip |
| `RefusedArraysTest` | It has the same scene, and exact counts in place of a share |
| `OversoldHostsTest`, `RosterJudge`, `ResidencyJudge`, `PendingRemovalTest` | Each is stricter |
| `LiveConfigTest` | The new case covers the shorter time that the eased one had lost |
| `CountedOrdersTest` | It has the three assertions of `PeerRecordsTest`'s two cases on 0.6.0 |
| `CopiedRevocationsTest` | Its scene does lose history, and its assertion is unchanged |
| `SettingsJudge.forget` | After it, any earlier settings excuse a replica. Only scenarios of `LoggedSettingsTest` call it, and each asserts the lists itself. It should stay out of random seeds |
| `IssuedKeysTest` | It appends the new authority, as the guide does. It used to put that first to suit `init` |
| The mutants of the home's file, a split's smaller side, a gateway's few voters, a log's widening and a quiet room's roster | Each breaks the same rule as before. The first is now coarser: it does what the mutant before it does, under another scenario |
| 66fbeb69 | All nine mutations are back unchanged, and scenarios only gain assertions. One counts as caught when its home never settles, which is what its bug did |

## Later changes, to fb1a943f

- 3fd566a3 loosens `OrdersJudge` in three ways: an assumed record spends no order, it may return to the lists that its host last knew, and an inherited record is held against the host's own last one. Each is reasonable, and the rules for known records are unchanged. But a host that never knew a record now has its start on an inherited one checked by `SettingsJudge` alone.
- Two fixes were taken back. Their tests stay, marked `firefox-falls-back-late` and `restores-void-later-tokens`. The mutant "A restore does not move the date of the upgrade" went with its code.
- Two mutants of rosters are now caught at level 2, with the same mutations.

## Histories that look alike

[Its argument](histories-that-look-alike.md) shows that each fix has a cost. It does not show that no fix is possible.

- For the first four rows the twin is real, but it would pay only a reset, a wait or an operator's order, while the bug loses or skips events. Leaving them is a choice of availability, so they stay open.
- The fifth row does not hold. Its twin comes from the order of steps in a guide, which can change.
- The two rows on cursors hold for as long as today's cursors must work.
- The last two hold, but for the half of `unranked-epoch-resets-twice` that the entry itself calls fixable.

## The manual's caveats

`docs/left-to-you.md` has gained none since 0.6.0 that the known issues lack. `docs/epochs.md` has gained one: a seal misses a snapshot that was restored once before, if its holder came only afterwards. That belongs to `seals-miss-some-rollbacks`, and so does a rollback that 16 recoveries have followed, which only the design names. Neither has a test.

## Changes from 66c8bc20 to 1cf1c1b7

Another model, which wrote none of them, read these. It ran none of the mutants in this section. No mutant from before 66c8bc20 was dropped.

| Change | Verdict | Why |
|---|---|---|
| `SettingsJudge`, at a start on an empty folder | **Weaker** | Such a replica may now start with less `retention` than its neighbour has in force, though nobody ordered that. It is still held against its home's log. The reason is fair, and a test marked `unlogged-longer-time-is-forgotten` shows the gap |
| Java's "callbacks that keep every carrier thread hold up no publish" | **Looser in time** | It has 30 s, and had 10 s while it was marked. Its bug is a deadlock, which fails either way. It now uses a token too |
| `CopiedRevocationsTest.theSameStepsAfterAMerePowerCutVoidNothing` | Same assertion, but **newly marked** | The product got worse here, in exchange for its twin, which lost its mark and gained an assertion |
| `RevokingTest.oneThatHadSeenTheMajorityGoServesItThroughEachRestart`, which is new | Same assertions, but **newly marked** | Its fix let revoked tokens read, and was taken back. That fix's two mutants went with its code, and a new test shows the leak |
| "An event whose keep is not ready fails no other topic" | As strict of the libraries, but an easier scene | The stand-in follows the mended server. `OwnersTest` and `OlderReplicaTest` hold the server to that. No test shows a library beside a 0.6.0 process, which still refuses the whole request |
| `StrayTest.orFromWhenItHadShrunkToOneWhichThenVotesAlone` | As strict | Its assertions stay. `SharedFlawTest.norDoesOneFromWhenItHadShrunk` has a restore with no vouch |
| `RecoveryTest.norShouldItKeepExpiredEvents`, still marked | As strict | It allows a second round of expiry, which a sound folder needs too. It gained a control and a restart |
| `outbox.test.ts`, an edit over `bytes_per_s` | As strict | It first lets the relay settle, so that no other reset stands in for the one that it tests |
| `twoEmptyFoldersApplyNoPendingNarrowingBeforeTheThirdAnswers`, which is new | As strict | It first emptied the folders in turn. That scene was run again, and passes |
| Python's first event at exit, and its tests of gevent and logging | Stricter | A refusal and a missing gevent no longer pass, and two marks are gone |
| Python's stand-in replica | As strict | It gives the old topic the same frames, and also answers `unsubscribe` |
| `GatewayNameTest`, `UpgradeRun`, `InForceQuestionsTest` | As strict | Each expects other exact text or fields |
| `EventTimesTest`, `UpgradedRevocationsTest`, `LoggedSettingsTest`, `FetchedNoticesTest` | Stricter | Each lost a mark |
| `RostersTest`, `OrderedListsTest`, `RemovedValuesTest`, `OlderReplicaTest`, `SharedFlawTest`, `PendingEventsTest`, `outbox-rights.test.ts`, the burst in `publisher.test.ts` | As strict | Code moved |
| Mutants in `copied-revocations`, `owners`, `residency`, `settings` and `wire` whose text changed | As strict | Each breaks the same rule in the new code |
| The mutant "An order that a restored log lacks still bars a region" | As strict | It has the same mutation and another scenario. The old scenario is still a test |

## Six arguments that no safe fix exists

| Bug | It shows | Why |
|---|---|---|
| [`outage-and-restores-void-tokens`](bugs/outage-and-restores-void-tokens.md) | No safe fix | The bytes are the same, so sparing the good token revives the revoked one. But the twin takes unmarked snapshots of every home, and `rebuilt-homes-inherit-a-rollback` settles the same choice the other way |
| [`reboot-in-a-cut-refuses-tokens`](bugs/reboot-in-a-cut-refuses-tokens.md) | No safe fix | The twin has a test. It too takes unmarked snapshots, so the argument holds only if a revocation must outlast that mistake |
| [`moved-folder-voids-tokens`](bugs/moved-folder-voids-tokens.md) | No safe fix from the folder alone | The operator's word would be a fix, at the cost of an option that can be wrong |
| [`future-iat-works-later`](bugs/future-iat-works-later.md) | No fix for a token that is first shown late. Only a cost for the rest | The title's token was shown early, so it has no such twin. Remembering it would help, at least in that process. A later `before` costs a promised 400 |
| [`cut-off-replica-takes-revoked-orders`](bugs/cut-off-replica-takes-revoked-orders.md) | Only a cost | The twin is real, but refusing both is safe. Operators would need a token with no `sub` and no `jti` for a repair, which 0.6.0 did not ask of them |
| [`lone-machine-loses-publishes`](bugs/lone-machine-loses-publishes.md) | Only a cost, in the marked case | A fix passed that test, and was taken back since it stops a home between two steps of a guide. With its own file the machine does look like a new region of one, and no fix is possible short of forbidding those |
