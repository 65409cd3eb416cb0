# What the judges of settings may ask

Ten of 250 seeds of `settings` failed in 0.7.0, so CI ran only one. Eight were kept and traced. One had [two pullers](bugs/new-lane-has-two-pullers.md). In the other seven, no region got an event that was committed after its bar, and no time fell below its log's. The judges had held each replica's record against the orders that it had carried out, which a replica cannot recall once it has lost that record.

## What changed

| Judge | Now also accepts | Seeds |
|---|---|---|
| `OrdersJudge` | A time, a removal or a list that the home's log has, or had within one review of 2 s. A log that was restored or lost excuses nothing | 960029, 960056, 960080, 960116 |
| `OrdersJudge` | A list that the file allowed when the review began. One review obeys the logs and then reads the file | 960147 |
| `SettingsJudge` | An ordered list of a home that has never committed settings | 960186 |
| `Crossings` | A piece from a region that its receiver has removed | 960016 |

Each log is still held against the orders, and each frame and copy against the logs.

**Not chosen.** Dropping the four rules that those seeds broke. Eleven mutants were caught by them. With the narrower change, all 79 mutants of settings, residency and config files were still caught.

**A wrong guess.** `OrdersJudge.wasNeverBarred` looked redundant afterwards. It is not, since it also covers a home that was rebuilt.

## What the sweeps then found

| `scripts/simulate` with | Seeds | Failed |
|---|---|---|
| `settings`, with only the judges changed | 250 from 960001 | 960100, and [960170](bugs/second-copies-while-settings-change.md) |
| `settings`, once [any recalled bar binds](bugs/restore-applies-a-pending-widening.md) | 30 from 1, and 200 from 8400001 | 8400007, 8400110 and 8400138 |
| `residency`, the same | 60 from 8410001 | None |
| `configs`, the same | 30 from 8420001 | [Two, from one fault](bugs/newcomer-relieves-a-puller-unseen.md) |
| `settings`, on a later build | An unfinished sweep from 960001 | 960053, 960094 and 960110, all with a removed home still on a disk |
| `settings`, `residency` and `configs`, later still | 30, 30 and 10, from 1 | None |

So one or two seeds of `settings` in 100 still stop on a judge, or on the world's stand-in for a folder. The judges were not changed further, since each excuse needs a second reader.

| Seed | What happened |
|---|---|
| 8400007 | A lost record borrowed one that lacked a new region. That led to [a real fault](bugs/borrowed-record-erases-a-copy.md), but the judges object to the record itself |
| 8400110 | A lost record borrowed another region's list 2.14 s after the log had narrowed it. A lender that is cut off can be any age, so no bound on the delay will do |
| 8400138 | A replica was emptied, assumed a wide file, and then lost its record. The world told it that its folder had a log of each home that it had assumed. The server looks for segments, and [the world now does too](changed-checks-since-0.7.0.md#further-excuses-that-were-proposed) |
| 960053 | A restored replica carried out a removal as it started. It then waits 4 minutes before it erases that home, and the judge waits 40 s. The other two were not traced as far. Why the earlier 480 seeds had no such case is not known |
