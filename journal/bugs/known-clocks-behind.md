# After the clocks were set back, a page replayed a lost edit

**Found by** a model testing pages and the outbox. A generation began while the clocks were 10 minutes fast. They were put right, and a backup was restored.

**Cause.** With the clock behind, the next generation was the last plus one, which is below the numbers that the lost edits had used.

**Fix.** A generation's number comes from the clock alone. The relay waits until that has passed the last generation, and by a minute if the last heartbeat is still dated in the future. It says until when.

**Test.** `outbox-clocks.test.ts`: "starts no generation until the clock has passed the last one".

**Wrong guesses.** Jumping far ahead avoids the wait, but puts numbers in use above the clock, which is what makes the next restore unsafe. Two relays whose clocks differ by a millisecond would set that off.

**Cost.** If a generation is needed while the clock is behind the start of the last, no row is sent until it catches up.

**Still open.** A backup from before that generation knows nothing of it. Only Lantern does, and a relay may not read its own heartbeats.
