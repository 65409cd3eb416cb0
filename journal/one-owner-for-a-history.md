# One thread replaces a lane's history

## The problem

The core, the apply thread and the background thread could each replace a lane's `History`. The old
one was closed before the new one was published, and a closed table knows no topic. In between, the
core still took the old history for current, so it accepted a batch that numbered a topic at 5 as 1.
The simulator switches threads only between tasks, and could not see it. On real threads,
`ReplacingAHistoryTest` showed it in 20 of 20 runs.

## Options

| Option | Verdict |
|---|---|
| Publish first, then close | Not enough alone. The history could still change between any two of the core's questions, such as "is it whole?" and "export it" |
| One lock around every use | The core would wait for workers that read the disk |
| **Other threads condemn a history, and the core replaces it in its turn** | Chosen. What the core has checked stays true for its turn, and the apply thread's code has no way to reach the field |

Only the last was built. A condemned history answers nothing until the core's next turn.

## Objects that threads share

| Objects | Test on real threads |
|---|---|
| `History`, `Heads`, `DigestTable`, `Keys`, `HeadsFile`, `Keeper`, `Preparation`, `Watches`, `TapQueue`, `Transfers` | `index/RealThreadsTest`, `ReplacingAHistoryTest` |
| `HeadFetcher` | `IdleHeadsTest` |
| `Segments`, `Segment`, `OffsetIndex`, `Worker` | `disk/RealThreadsTest` |
| `DiskLog`, `Store`, `Loader`, `WriteAheadLog`, `FileVolume` | `DiskTest`, `FileVolumeTest` |
| `SpillFile` | `StalledReadersTest` |
| `Logs` | `LogsTest` |
| `Shares`, `Refusals`, `Histogram` | `SharedCountersTest` |
| `Tokens`, `KeySource` | `TokensTest` |
