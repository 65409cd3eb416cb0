# After a restore, a right page of a quiet board can stay `catching_up` (open)

It is the cost of [the fix for stale snapshots](stale-snapshot-believed.md#a-cache-that-outlives-two-epochs).

**Cause.** `follow` believes a snapshot of another epoch only if the replica names that epoch in `quiet_since`. If a second restore lost all of a board's edits since the first, the replica names an earlier epoch than the snapshot's. If 0.5.0 ran in a later epoch, it names that one or none.

**A fix that was tried.** The page believes any snapshot that is ahead of a topic which has a `quiet_since`. That fails "nor is one at 9, if the topic was last edited in an epoch between" in `follow.test.ts`, where a stale snapshot then says `live`. A page cannot tell which of two epochs came first.

**Not built.** The replica could list every epoch since the topic's last edit, in each answer and through gateways. That would mend the first case. Nothing mends the second, since 0.5.0 kept no record of which topics were edited.

**Test,** marked: the last in `clients/test/stale-snapshots.test.ts`.
