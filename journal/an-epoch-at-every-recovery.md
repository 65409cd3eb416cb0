# An epoch at every recovery

## The problem

If most of a home's disks go back to block snapshots, the home takes that for a power cut, and gives numbers out again
under its old epoch. The proposal was to start an epoch at every recovery, and to honour an older epoch's cursor up to the
topic's head at that moment. A power cut would then reset nobody, and neither would a needless epoch.

## What was tried

**The server's half.** A build that draws an epoch at every recovery gave 0 of 24 cursors out twice after a rollback,
against 24 before. It failed the check of a whole home's reboot, which holds acknowledgements and subscriptions to one
epoch, as [the promises](../docs/epochs.md) do. That build honoured no old cursor. Honouring them
would remove its resets, but not the change of name.

The heads at a recovery turned out to need no new format. The first event of a topic in an epoch could leave its number
under a derived digest, as a reset does. Replicas of 0.4.0 would not derive it, so it would be unknown for any epoch that
began during an upgrade.

**The client's half.** The JavaScript client of 0.4.0 resumed from `old-5`, against a stand-in that tried each way to move it:

| The server | The client |
|---|---|
| Answers `subscribed` in the new epoch | Drops the connection as a protocol error, and asks again with `old-5`, without end |
| Answers in the old epoch, and then again in the new | The same |
| Puts the epoch or a cursor in each `event` | Ignores it, and holds `old-6` |
| Sends a `reset` at the same number | Moves, and reloads the board |

Closing its connection only brings it back to the first row. A name for clients that differs from the replicas' changes none of this.

## Why no scheme of names can work

Take two runs that are the same until some moment, when a topic is at 5. In one the power fails. In the other every disk is
snapshotted, event 6 is acknowledged, a viewer takes `E-6` and leaves, and the machines go back. Each machine now boots on
the same bytes in both runs, so the home acts the same in both.

After the power cut, a viewer of 0.4.0 at `E-5` must not be reset. So it stays in `E`, takes the new event 6, and may come
back with `E-6`, which must be accepted. After the rollback the same request comes from the viewer that has the lost event
6, and must be refused. One of the two is answered wrongly.

The same holds for [needless epochs](bugs/known-14-needless-epoch.md): a viewer that is let into the new history under the
old name soon holds a cursor that a lost history may have given out. So honouring only puts its reset off.

Only evidence that did not go back can tell the runs apart.

## Evidence that does not go back

| Source | Shows | |
|---|---|---|
| The marker in memory, a current neighbour, another region | | Used already |
| **The system disk** | A data volume that went back, across a reboot | Built: the odometer |
| **A gateway** | Any rollback, if it ran on | Built |
| A client's cursor past the head | Any, until the topic has passed it | No: any reader could then reset a whole lane |
| The drive's serial number | A cloud's snapshot, which comes back as a new volume | Not built. We could not check that each cloud keeps it through a stop and start, and a wrong guess resets everybody after a power cut |
| The gap between the last write and the boot | Nothing: a power cut may last as long | |

**The odometer** is [how far each lane has come in each epoch](bugs/odometer-misses.md), in a file outside the folder. A token, as in the marker,
would not do: after a power cut the file lags, and an old token cannot be told from a lost one. A number that lags is merely
low. So it can be written by a thread of its own, and a hung system disk holds nothing up. It only ever accuses, so a
missing or damaged one changes nothing.

**A gateway** brings its position in each lane to every replica that it turns to. It used to be taken back in silence. The
replica now hands such a position to the leader as a dispute, just as it does another region's. It first waits until it has
heard the home, and leaves out expired entries, since a leader believes a claim that it can no longer check. No message
changed, so a gateway of 0.4.0 is a witness too.

## What is left

Whole machines that go back together, with no other region or gateway to contradict them. A pod has no system disk that
outlives it, so on Kubernetes a data volume's snapshot is such a case.
