# One call of the pulse silenced the others

**Found by** models that were testing the outbox on real processes.

**How it showed.** With two outboxes in one database, one's page said `lagging` for 93 of 150 s (`two-outboxes-drop-pulses`). While a transaction that had called `lantern_pulse()` stayed open, every page did (`open-transaction-stops-the-pulse`).

**Cause.** A call that could not take an advisory lock returned without a trace. That lock was the same for the whole database, and lasts until its transaction ends.

**Fix.** The lock names the outbox's table, and there are up to 100 rows, each with its own lock. A call writes the first that is free, and the relay takes the newest. The first row still turns the check on, so the manual's statement for turning it off holds.

**Tests.** Two in `outbox-blind-spots.test.ts`.

**Cost.** Up to 99 more rows in `lantern_generations`. While a relay of 0.6.0 runs too, each puts its own `lantern_pulse` back every second. Both versions work with both relays, but the fix holds only once the old relay has gone.
