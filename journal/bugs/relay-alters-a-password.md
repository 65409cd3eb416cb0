# A relay could not log in with `$$` in its password

**Found by** a model that was testing the outbox on real processes. psql took the same `DATABASE_URL`.

**Cause.** The variable was the default of a picocli option, and picocli turns `$$` in a default into `$`.

**Fix.** The relay reads the variable itself. `LANTERN_URL` and `LANTERN_CONFIG` are still read in the old way, and hold no password.

**Test.** The last in `outbox.test.ts`. It puts the signs in the user's name, which the server repeats.

**Cost.** A URL in which someone doubled the signs to get round this must be put back.
