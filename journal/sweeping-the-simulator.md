# Sweeping the simulator

## The problem

The last sweep had left four seeds undiagnosed, and three seeds that were kept as regression tests
passed with their fixes reverted. Any change shifts what a seed draws, so a seed guards nothing for long.

## What we do

Each failure is replayed on the commit that showed it, and kept as a scripted scenario. The scenario is
named in `mutants.txt` beside the line that fixed it, so the build shows that it still fails without
that line. That paid off within the hour: one scenario stopped hitting its crash window, and only its
mutant noticed.

A seed takes 1 to 3 s of a core, nearly all of it in worlds of five regions. The profile is flat, and no
core spins, so there was nothing cheap to gain.

## What the sweeps found

Counts are rounded down to 500 where a sweep was stopped for a newer commit. "Small" sweeps skipped the
larger worlds, and ran several times as many seeds an hour.

| Commit | Seeds | Failed | Cause |
|---|---|---|---|
| dee5499 | Not counted | 1 | A snapshot was [finished from a lost branch](hiding-dead-epochs.md) |
| 20a1f34 | 4,000 | 1 | A puller that got well just after resigning took its lane back, beside its successor |
| | | 1 | Our own fix of the first row read two entries, which evicted each other for ever |
| 52859c1 | 8,000 | 1 | The simulator's: two restores added up to one that cannot be detected |
| 856e0e0 | 11,720 small | 1 | A follower's lost branch was trimmed past its leader's end, so it saw no proof, and the recovery stalled. The mirror case stalled too, once scripted |
| 538db6d | 11,000 | 4 | The round trip of a half-open link overflowed, and made an unreadable advert |
| | | 1 | A voter that had forgotten a commit copied a restored neighbour's lost branch over it |
| | | 1 | The judge's: a crash in mid-snapshot may lose the log that was being replaced |
| 5feae48 | 7,000, and 16,500 small | 1 | A kill in mid-checkpoint, and then a power cut, brought back a checkpoint whose files were deleted |
| | | 1 | The last copy's checkpoint was one entry ahead of its commit, so it could give no snapshot |
| | | 1 | The judge's: it timed a key from its commit, and not from its publish |
| 8545765 | 7,000 | 1 | A resigning puller waited for ever for holes that had been trimmed |
| | | 2 | Followers shunned a slow puller for 10 s, and one then fetched its entries again |
| 355c542 | 7,500 | 1 | A piece came twice. Not diagnosed: the relay and its judge changed straight after |
| 053223d | 8,000 | 18 | A piece came twice, by the new and stricter judge. None of the eight that we traced held an event. In seven, one puller got a piece, did not store it, and asked again |
| 6d96b61 | 3,000 | 6 | A piece came twice. Not diagnosed |

One more seed showed a whole home restored from a backup that held a publish which was later refused.
Nothing that survives can know that, so the promises now say it. Another showed that the judge ranked an
epoch which it had never seen commit as the earliest.

## The sweep of 0.3.0

On the server of ce80ce55, on 8-core machines. A seed takes 1 to 3 s of a core.

| Command | Result |
|---|---|
| `scripts/simulate 1 2000` | All pass |
| `scripts/simulate mutants` | All 64 are caught |
| `scripts/simulate 9000000 7500` | **19 fail.** In 18 a piece reached a region twice, with no failure to explain it. In seed 9000382 an event expired 0.6 s early, of 3 s. No subscriber lost or repeated an event |
| `scripts/simulate N 32 recovery`, for N of 4000, 4100, … 4900 | **9 of 320 fail.** In 6 a piece reached a region twice. Three were live 0.4 to 4.5 s too late |

## The sweep on the way to 0.4.0

| Commit | Seeds | Failed |
|---|---|---|
| 062dba7 | 3,000 from 12000000, and 175 from each of 12100000, 12101000, … 12139000 | 12129028 |
| 062dba7 | `columns`: 1,200 from 13000000, and 120 from 39 of 13100000, 13101000, … 13139000 | 13129093 |
| ed46e88 | `large`: 16 from 16000000 | None |
| ed46e88 | `overload`: 64 from 14000000 | 14000020 |
| ed46e88 | `recovery`: 48 from each of 15114000, 15115000 and 15118000, and some from 15117000 | Late: 15114002, 15114027, 15114028, 15114043, 15115009, 15115010, 15117026, 15118038, 15118043. Never level: 15115023. Overloads: 15115027, 15117036 |

Second copies fell from 18 in 7,500 seeds to 1 in 10,000. In 12129028, oregon-1 and oregon-3 sent the same entry to virginia-3 within 1 ms, a second after oregon-1 had been paused and then split from its region. So two parents may each believe that they hold the order; that is a guess. On earlier commits 8800231, and `columns` seeds 600535 and 600907, failed the same check, and were not mended.

Recovery has probably got worse. About 3% of its seeds failed when only the relay had changed, and 7% do now, though in samples this small the two could be the same. The door and the rule for slow hosts came in between.

## What made the simulator see more

- **A check nearer the cause.** An epoch changed needlessly only when two faults met. Failing as soon as
  a sound disk is suspect needs one, and that is how the lost checkpoint showed.
- **Workers that wake late.** They used to run within 60 µs. With a leader made to number events from
  stale heads, no seed in 150 noticed; with wakes of up to 30 ms, the first did.

About half of the faults need a home that has lost its history. That code has had the least use, and
is where we would look next.

## The sweeps of 0.4.0 and 0.5.0

These sweeps are of 0.4.0, in which **promise 4 broke in about one seed of 8,000.** Four causes have been mended since, and no sweep as large has been run. No subscriber lost or repeated an event in any. The first two rows ran before the last change to the server, which is one rule for admitting publishes.

| `scripts/simulate` with | Seeds | Failed |
|---|---|---|
| Random faults | 10,000 | **1:** a piece reached a region twice, with no failure to explain it |
| `columns` | 5,880 | **1,** in the same way |
| `large` | 16 | None |
| `overload` | 64 | **1:** it was not well 2 s after the last retry |
| `recovery` | 144 | **10:** in 8 a region was live up to 8 s too late, in 1 its backlog did not end, and 1 was an overload as above. A sweep that was stopped early had 2 more |

Since then, 2,000 `lasting` seeds from 4501000 have run. Four of the first 1,400 failed, all for [one cause](bugs/snapshot-asks-for-pieces-twice.md): a piece reached a region twice. The last 600 ran after its fix, and passed. In the 1,996 that passed, every disk freed itself and every home published again.

Another 800 from 4503000 ran on six later commits. **One failed:** in 4503437, at `85eb51ae`, a piece reached a region twice.
