# A stranger's operator ran inside the trigger functions

**Found by** a model attacking the fix of the trigger functions. Where every login may create in `public`, as up to PostgreSQL 14, one defined `=` for `oid` and `regclass`. The next edit ran it as the functions' owner.

**Cause.** PostgreSQL prefers an exact match anywhere on the path to a built-in that needs a cast.

**Fix.** Every operator in the three functions now has a built-in's exact types, and they call no function that takes arguments. The relay's own schema is first on their path, so no table can be put in the way either.

**Test.** `outbox-rights.test.ts`, its last case.

**Wrong guesses.** A path of `pg_catalog` alone needs the tables' schemas in the bodies, and the manual's listing is run before the relay has chosen where its tables go.

**Cost.** None.

**Still open.** The relay's own queries can be led astray in the same way, as can any client's in such a database. They need the application's path, since its triggers run under them. The manual gives the `revoke`.
