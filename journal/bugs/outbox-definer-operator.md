# A stranger's operator ran inside the trigger functions

**Found by** a model attacking the fix of the trigger functions. Where every login may create in `public`, as up to PostgreSQL 14, one defined `=` for `oid` and `regclass`. The next edit ran it as the functions' owner.

**Cause.** PostgreSQL prefers an exact match anywhere on the path to a built-in that needs a cast.

**Fix.** Every operator in the three functions now has a built-in's exact types, and they call no function that takes arguments. The relay's own schema is first on their path, so no table can be put in the way either.

The relay's own queries could be led astray in the same way, and they need the application's path, since its triggers run under them. So it runs none while everyone may create in a schema on that path and some login may not update `boards` anyway.

**Test.** `outbox-rights.test.ts`, its last two cases.

**Wrong guesses.** A path of `pg_catalog` alone needs the tables' schemas in the bodies, and the manual's listing is run before the relay has chosen where its tables go.

**Cost.** Up to PostgreSQL 14, a database with such a login needs one `revoke` before the upgrade. Each of the relay's transactions makes one more check.
