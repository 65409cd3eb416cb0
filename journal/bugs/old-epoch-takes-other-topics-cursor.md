# An epoch of 0.4.0 still takes another topic's cursor (no fix is possible)

**Found by** the model that wrote [the fix for new epochs](known-2-other-topics-cursor.md), as what is left. A cluster that was upgraded has the bug until a lane's epoch changes.

**Why it stays.** Topics A and B share a lane of epoch `E`, and each has five events. One viewer holds `E-3` of A, from 0.4.0. Another holds `E-3` of B, and sends it with A by mistake. The two requests are the same bytes. The first must get events 4 and 5, so the second does.

| Considered | Why not |
|---|---|
| Give out a name for each topic from now on, and still accept `E` | A client of 0.4.0 [changes its epoch only by a reset](../an-epoch-at-every-recovery.md), so it would hold `E` for good. Processes of 0.4.0 would reset the new names during the upgrade |
| Accept `E` only up to each topic's head at the upgrade | Such a client goes on building `E-6`, `E-7` and so on |
| Put the topic into the number, as leading zeros | Clients build cursors from an epoch and a number, and would drop them |
| Start a new epoch after the upgrade | That resets every viewer, which an upgrade must not. An operator who prefers that can [mark every folder](../../docs/guides/restore.md) |

**Test.** `EpochTest.anUndatedEpochHasOneNameSoItTakesAnotherTopicsCursor` asserts this. Lantern never gave that cursor for that topic, so the manual lists it under what is left to the user.

**After 0.6.0.** Calling this a caveat, and having its test assert the fault, was wrong. It is a known issue again. Its test asserts the promise, has a new name, and is marked `old-epoch-takes-other-topics-cursor`.
