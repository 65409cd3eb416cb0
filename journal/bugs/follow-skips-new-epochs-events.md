# After a restore, `follow` skipped new events and said `live`

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** A backend stored each receipt's `seq` with its snapshot. The home was restored from 25 back to 5, and pages reloaded. They then dropped events 6 to 15 as ones that the snapshot held.

**Cause.** A bare number has no epoch. One from a lost history looks like a snapshot that is ahead of its replica.

**Fix.** When an event is skipped for such a number, the board stops being `live` and is loaded again a second later. The number is believed once it has grown between two loads in one epoch, so a busy board is loaded twice and no more. A snapshot with a `generation`, or with a `cursor` of this epoch, is believed at once.

**Passed over.** Doubting only after a reset misses pages that open later. Letting the replica judge the cursor misses an edit that comes before its verdict, and resets a snapshot whose events are still in an application's own outbox.

**Tests.** "a number from before a restore hides no new event", and the three after it, in `follow.test.ts`.

**Cost.** A second load, and about 1.5 s of `catching_up`, when a snapshot with a bare number is ahead of the replica.
