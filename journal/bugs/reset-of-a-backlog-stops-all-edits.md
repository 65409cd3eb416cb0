# Resetting boards with a backlog stopped the application's edits

**Found by** a model that left 1,000 edits waiting on each of 500 boards, and added a column. Edits then waited 8 s.

**Cause.** One transaction locked 500 boards, and deleted and wrote again all their rows. Only each board's share was bounded, and only for the rows that it kept.

**Fix.** [Two bounded steps](../bounded-resets.md). The longest edit in the same scene waited 0.24 s.

**Test.** `outbox-resets.test.ts` counts the rows that each transaction changes. It has one relay: by reading, a second that drops rows just as the first resets the board can cause a second reset. The form with two is a marked test, `two-relays-reset-twice`.

**Cost.** Rows before a board's last 1,000 go 4,000 at a time, so a very long backlog's reset comes later than it did.
