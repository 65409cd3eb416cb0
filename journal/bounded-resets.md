# Bounded resets in the outbox

## The problem

[Feeds](feeds.md#the-outbox) made a reset keep its board's waiting edits. It deleted and inserted them again under the board's lock, 500 boards at a time, and judged them in SQL. Testers found five bugs in that: [two](bugs/remade-boards-edit-misses-the-feed.md) [lost edits](bugs/spaced-edit-is-dropped-by-a-reset.md), [two](bugs/each-large-row-resets-again.md) [from refused rows](bugs/large-rows-delay-other-boards.md), and [one long lock](bugs/reset-of-a-backlog-stops-all-edits.md).

## The options

Only the last was built. The others were weighed by reading.

| Option | Verdict |
|---|---|
| Give the SQL the token's limit, and a pattern for spaces | The limit stays written twice, depth cannot be judged there, and every row is still unpacked under the lock |
| Turn a bad row into a reset where it stands | No lock and no renumbering, but 60 bad rows among good ones are 60 reloads |
| Let Lantern judge each row, with a number that it must refuse | It spends the token's limit, which is what delayed other boards |
| Smaller batches | One board with a million rows is still one transaction |
| **Sift with no lock, then renumber by `update`** | One judge, in Java. An `update` leaves a large value where it is, so a bound on rows bounds the bytes |

## What makes the sieve safe

It deletes rows before the reset has committed. If its relay then died, another with a larger limit could send the first row and find no more, and pages would be `live` and stale. So a step that drops rows also leaves one below 0, which every release takes as a call for a reset. That is why no table, function or format changed, and why relays of 0.8.0 can run beside these.

Two drafts were dropped before they were run:

- Holding the stuck row's lock in place of that mark. A deletion skips locked rows, so the next board of that name could fail on its number.
- Finding the last 1,000 edits once for each board. A board that is deleted and made again meanwhile would lose its new edits.

## Numbers

Each is one run, on three cores of a saturated machine. The figures before are the testers'.

| Scene | Before | After |
|---|---|---|
| 1,000 rows over `bytes_per_s` | About 975 waited after 30 s | 1 reset, 1 MB of WAL, `live` after 6 s |
| Another board's worst delay, beside 60 such rows | 5.6 s | 0.15 s |
| The longest edit, while 500 boards of 1,000 rows are reset | 8 s | 0.24 s |

The price is time to drain, with one run each. 0.7.0 sends none of the waiting edits, so its backlog is gone soonest.

| Backlog | 0.7.0: longest edit; drained | 0.8.0 | Now |
|---|---|---|---|
| 500 boards of 1,000 rows | 0.70 s; 3 s | 8 s (the tester's) | 0.24 s; 35 s, against 31 s with no reset |
| One board of 500,000 rows | 0.59 s; 2 s | 2.8 s; 5 s | 0.09 s; 10 s |
| 30,000 boards of 10 rows | Not run | 0.18 s; 24 s | 0.16 s; 29 s |

A soak mixed edits, refused rows, silent changes, deletions, a new column and killed relays on 12 boards. It ran once each with two of these relays, with one beside a relay of 0.8.0, and with a partitioned outbox. Each made over 11,000 edits and 1,100 resets. The feed lacked no edit of a board that still existed, and every page ended equal to the database.

## What the tests caught

The first build walked a board's deleted rows below 0 three times in a reset, where the old one walked them once. They stay in the index while a long snapshot lasts, and `outbox.test.ts` counts them. The sieve now starts at the stuck row, and only one statement reads below 0. Deleted edits are still walked by each statement of a reset: up to seven times, against twice.
