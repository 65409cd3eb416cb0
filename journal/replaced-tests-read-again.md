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
