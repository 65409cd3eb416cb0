# A backup reloaded every page (in part)

**Found by** a model attacking the outbox's fixes.

**How it showed.** After a `pg_basebackup` with another `application_name`, the relay started generations at about 11, 31 and 90 s. So it did when a standby with no slot reconnected while its old sender lingered.

**Cause.** Backups were told from standbys only by their default names.

**Fix.** A sender is also ignored if PostgreSQL reports a base backup's progress for it, or if it holds such a backup's temporary slot.

**Test.** "a backup is not taken for a standby" in `outbox-moves.test.ts`.

**What is left.** The reconnect looks just like [a second standby that replaces a promoted one](replaced-standby-hides-promotion.md), so it must reload pages. By the code, so do these under other names: a backup on PostgreSQL 12, which reports no progress, a backup's WAL stream with no temporary slot, and a `pg_receivewal` that stops.

**Why that stays.** On PostgreSQL 15, a role with no special right sees only a sender's process id, user and `application_name`, in `pg_stat_replication`, `pg_stat_activity`, `pg_stat_ssl` and `pg_locks` together. A second standby differed from the promoted one in its process id alone, as a reconnect does. So any rule that spares the one leaves pages `live` and wrong after the other, and a needless reload is the lesser harm. `outbox-known-bugs.test.ts` has a marked test.

| Idea | Why not |
|---|---|
| The sender's address | It needs `pg_read_all_stats`, which is no easier to give than a slot. Standbys behind one proxy share it |
| Stop doubting once edits or loads reach the old primary | The application may move long after the promotion |
| A reload with no new generation | Pages of 0.4.0 obey nothing else |
