# After the clocks were set back, a page replayed a lost edit

**Found by** a model testing pages and the outbox. A generation began while the clocks were 10 minutes fast. They were put right, and a backup was restored.

**Cause.** With the clock behind, the next generation was the last plus one, which is below the numbers that the lost edits had used.

**Fix.** A generation's number comes from the clock alone. The relay waits until that has passed the last generation, and by a minute if the last heartbeat is still dated in the future. It says until when.

**Test.** `outbox-clocks.test.ts`: "starts no generation until the clock has passed the last one".

**Wrong guesses.** Jumping far ahead avoids the wait, but puts numbers in use above the clock, which is what makes the next restore unsafe. Two relays whose clocks differ by a millisecond would set that off.

**Cost.** If a generation is needed while the clock is behind the start of the last, no row is sent until it catches up.

## A backup from before that generation

Such a backup knows nothing of it. Only Lantern does, and a relay may neither read its own heartbeats nor skip numbers on their topic. It can learn whether a topic has ever had an event. So before it uses a generation, it marks a topic for each prefix of the number's 12 hexadecimal digits (`Ledger`). One request then shows whether a higher one was ever used, and if so the relay waits until a minute past that. It adds no minute if the database's own generation is marked too: that is a plain rollback, which a model attacking the fix saw wait for 57 s.

**Test.** The last case of `outbox-clocks.test.ts`.

**Cost.** Two round trips for each generation and each start of a relay, and up to 12 topics for each generation. A backup that is restored under another `--name` is left to [the sweep](../outbox-last-resorts.md).
