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
