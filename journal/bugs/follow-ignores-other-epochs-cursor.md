# `follow` went on from a number that it knew to be of another epoch

**Found by** a model attacking the fixes to the clients.

**How it showed.** A home lost its history, and got five new events. A cache still served a snapshot at 3 of the old epoch. The page read on from 3, and said `live` without the first three.

**Cause.** A snapshot's `cursor` could only prove its epoch, and never disprove it.

**Fix.** A snapshot of another epoch that is behind the topic is loaded again until the backend has caught up.

**What is left.** If its number is level with the topic or above, a stale snapshot looks exactly like a quiet board after a restore, which keeps its old cursor. It is believed, and so is a stale one with no `cursor`. To doubt it would keep every quiet board from `live` until its next edit, and a second load gets the same answer from the cache. A replica now [says which of the two it is](stale-snapshot-believed.md).

**Tests.** "a snapshot of another epoch that is behind the topic", and the next, in `follow.test.ts`.

**Cost.** If the backend never stores the topic's latest receipt, such a board stays `catching_up` until its next edit.
