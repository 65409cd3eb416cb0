# A backup reloaded every page (in part)

**Found by** a model attacking the outbox's fixes.

**How it showed.** After a `pg_basebackup` with another `application_name`, the relay started generations at about 11, 31 and 90 s. So it did when a standby with no slot reconnected while its old sender lingered.

**Cause.** Backups were told from standbys only by their default names.

**Fix.** A sender is also ignored if PostgreSQL reports a base backup's progress for it, or if it holds such a backup's temporary slot.

**Test.** "a backup is not taken for a standby" in `outbox-moves.test.ts`.

**What is left.** The reconnect looks just like [a second standby that replaces a promoted one](replaced-standby-hides-promotion.md), so it must reload pages. By the code, so do these under other names: a backup on PostgreSQL 12, which reports no progress, a backup's WAL stream with no temporary slot, and a `pg_receivewal` that stops.
