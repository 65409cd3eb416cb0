# Restored rows waited for minutes

**Found by** the seeded test on real PostgreSQL, at seed 4601: the outbox was not empty a minute after a restore.

**Cause.** Restored rows have old `txid`s, so only a full scan finds them. A scan rests 20 times as long as it took, and the relay's connections had just been held up for 5 s.

**Fix.** A new generation makes a scan due at once.

**Test.** "looks for restored rows in a new generation" in `outbox-lag.test.ts`.

**Cost.** One more scan for each generation.
