# In a locale with its own digits, the outbox reset no board and `init` failed

**Found by** a model that ran the programs in `ar_EG` and `mr_IN`.

**Cause.** `String.formatted` writes `%d` in the default locale's digits, and SQL and the first config were made with it.

**Fix.** `Main` sets the root locale, which covers every command and the libraries that it uses. The Java client runs in its application's locale, so there the linter forbids the calls that depend on it. The reset's SQL now takes that number as a parameter.

**Test.** `locale.test.ts` runs `init` in `ar_EG`.

**Cost.** None. The linter's rule is off outside the client, where about 70 calls rely on `Main`.
