# A few boards that refused their reset stopped all resets

**Found by** a model testing the clients and the outbox. A trigger kept archived boards read-only.

**Cause.** Up to 500 boards are reset in one transaction. One refusal rolled all back, and the next batch had another.

**Fix.** A refused batch is halved. A board that is refused alone is kept out of batches, and tried by itself every 5 s.

**Test.** `outbox-stalls.test.ts`, its first case.

**Wrong guesses.** Halving under savepoints is fewer transactions, but holds the locks of all the good boards throughout.

**Cost.** The first refusal of n boards takes up to 2n transactions, which other resets wait for.
