# Neither owner could run the statements that a relay printed

**Found by** a model attacking the fix of the trigger functions. `boards` and `outbox` had different owners, and the statements covered the functions of both.

**Cause.** The three functions were replaced in one piece.

**Fix.** Each is tried by itself, and only those that were refused are printed. The manual's listing can be run over the old functions, before the upgrade.

**Test.** `outbox-rights.test.ts`: "the statements are only those for the other owner".

**Cost.** None.
