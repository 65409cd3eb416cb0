# Marks that did not show

`./test marked known-bugs` ran once at cdd6e8be, before the fence's redesign. Seven tests, of five names, passed. No change was aimed at any of them, so each was played again from other seeds.

| Mark | From other seeds | Verdict |
|---|---|---|
| `slow-syncs-get-503` | 5 of 5 fail, with 10 to 78 refusals | Seed 1 was lucky. It now plays 4 seeds, and shows |
| `backlog-fills-thin-hosts` | 2 of 5 fail, at 506 and 606 ms | The same. It now plays 8, and shows |
| `routing-misses-its-aims`, in `PlanningTest` | 1 of 3 fails, at 1,075 ms | The same. It now plays 12, and shows |
| The same name, in `BottleneckTest` and `LinkFaultTest` | Each passes in 15 seeds of 15 | Not explained. Both have missed on earlier builds, so they stay marked |
| `large-array-in-a-large-region` | It passes in 16 of 16 | It may have gone with [leaders' reports of their queues](leaders-report-their-queue.md), after which it failed in one world of four. That is not proved, so the row stays |
| `thin-link-moves-lanes` | It passes in 16 of 16 | It only ever failed in 1 of 16, so that proves nothing. The row stays |

`two-relays-reset-twice` was marked later, and passed in its one run. It is a race that was found by reading.

That command skips three marks, which need `-DknownBugs=fail`: `flood-delays-viewers`, and the two of `HeavySeedsTest`. They were not run. `slow-recovery` and `flood-delays-viewers` have no other test.
