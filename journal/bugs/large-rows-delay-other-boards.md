# One board's refused rows delayed its home's other boards

**Found by** a model that gave the relay's token a `bytes_per_s`. Another project's edits were up to 5.6 s late, for minutes.

**Cause.** [Each large row needed a reset](each-large-row-resets-again.md). Each round also offered the rows behind it, which could only get `wrong_seq`, and used up the token's limit.

**Fix.** One reset clears them all, and a round offers nothing behind a row that it does not send. The worst delay in the same scene is 0.15 s.

**Test.** `outbox-resets.test.ts` counts the resets. No test times the other boards.

**Cost.** None.
