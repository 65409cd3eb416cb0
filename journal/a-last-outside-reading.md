# A last outside reading

Two models that wrote none of the code tried `ba6698e1` and `538b1e2a` on real processes.

## Faults

One small run, with kills, a pause, cuts and a reboot, found none of 9,940 deliveries lost, repeated or reordered. It did not check expiry, overload, lost disks or one copy for each region. The Go library read 12,000 events once and in order through kills. Eight cases of stale files and missed orders leaked no resident event. [One wrong answer](bugs/fresh-page-says-live.md) was found.

## Tests that had become weaker

| Test | How | Now |
|---|---|---|
| The audit's `not-dropped` | It excused full disks | Taken back |
| `PlanningTest`, two homes' burst | Its limits bound only a median | The old form is back as a marked test. It fails, at 1,038 ms against 1,000 |
| `RhythmTest` | A follower of a busy home may read 1,000 times, not 250 | Still so. The old limit needs `65cc354c` reverted |
| `StormTest` | It skips sleeps after a stall | Still so. The old form took 20 to 29 s of its 20 |
| `outbox-lag` | It drains 1,000 rows, not 100,000 | Still so. The old form took 39 to 63 s of its 60 |

## The manual

From the manual alone, a dashboard was built, two regions were installed, and one was grown. Two guides left out `--config`, and the form of `column_order` was missing. Those are mended. `lantern token --info` still writes a string, so the presence guide's example shows blank names with such a token.
