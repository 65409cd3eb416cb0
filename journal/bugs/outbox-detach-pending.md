# A partition that was being detached stayed on its pages

**Found by** a model that read the code against the documents of what it depends on. `detach partition concurrently` hid the boards from new queries, and then waited for an older transaction. Their pages stayed `live`.

**Cause.** The version changed only when the row in `pg_inherits` went, at the end.

**Fix.** A partition's version holds that row's `xmin`, which the first step changes.

**Test.** `outbox-migrations.test.ts`: "pages reload while a partition's detaching waits".

**Wrong guesses.** `inhdetachpending` says it directly, but PostgreSQL 12 and 13 lack that column.

**Cost.** A detach that waits starts two generations.
