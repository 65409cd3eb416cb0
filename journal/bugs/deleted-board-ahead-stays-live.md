# A deleted board stayed on its pages if its last changes had no event

**Found by** a model attacking [the fix for deleted boards](deleted-board-stays-live.md). With the relay paused, a board went to 6 with no events and was deleted. Pages loaded it from a standby, and stayed `live`.

**Cause.** The deletion's reset was numbered from Lantern's head and the waiting events, so it was 2, and a snapshot at 6 looked newer.

**Fix.** A board that is deleted, renamed or numbered back leaves a row whose `seq` is -10^18 less its old number. The reset goes above that. An older relay takes the row for a change with no event.

**Test.** `outbox-deletions.test.ts`, its last three cases.

**Wrong guesses.** In the data of row 0 the number would be lost to `on conflict do nothing`, and the functions' owner need not have the right to update. My first version read the number after the stuck row, which is that very row, had been deleted.

**Cost.** A board whose `seq` is taken back ends above its old number.
