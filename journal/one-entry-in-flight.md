# One entry in flight

Large batches [now overlap](batches-in-flight.md).

## The problem

A leader numbers events and checks keys against what came before. With several batches in flight,
"before" includes entries that may never commit, so it needs an overlay of pending heads and keys,
rebuilt by each new leader and rolled back on each truncation. Repeated or skipped numbers would come
from exactly there.

## Options

| | For | Against |
|---|---|---|
| Pipelining with an overlay | A publish waits one commit | The overlay, and separate rules for one roster change at a time |
| One entry at a time (chosen) | Numbers come from the applied index alone. Roster changes are serial for free. | A publish waits up to two commits, and a lane carries one batch per commit |

Only the second was built. Earlier spikes measured a 21-of-40 commit at 3 to 4 ms, and showed that
packets cost more than bytes: batches every 25, 10 and 5 ms took 0.55, 0.97 and 1.14 cores of a
machine. We want batches further apart than a commit takes anyway, so a pipeline would stand empty. A
batch holds 1 MiB, so one commit in 4 ms allows 250 MB/s a lane, against a need of 1.5.

It would be the wrong choice for slow disks: with a 300 ms fsync a publish takes up to 600 ms.

## What follows from it

- A batch whose leader is deposed need not be answered "unknown". Whatever commits at its position
  tells: the same chain hash means stored, and another means never stored, so it is sent to the new
  leader. A handover therefore fails no publish.
- A batch of nothing but duplicates and wrong numbers still writes an empty entry. Its commit proves
  that the `head` in a `wrong_seq` came from the real leader.
