# Pages never hear of a restore under another name (open)

**Found by** a model testing the clients and connectors. `pg_dump -n public` was restored into a database with a new name. Open pages kept the lost edits, and said `lagging` for good.

**Cause.** That backup lacks the relay's tables, so heartbeats go out under the new database's name, where those pages do not listen. `--name` avoids it.

**Tried, and undone.** The name in use was kept as a function's comment, which such a backup holds. But so does `pg_dump --schema-only`. A model attacking the fix made a second shard that way, and the two databases took turns at starting generations without end. That is worse than a page that says that it lags.

**What a fix needs.** The name must travel with the data and not with the schema, in a place that a schema push leaves alone. Pages that reload after a long silence would do too, but would poll a database that is in trouble.

**Test.** `outbox-known-bugs.test.ts`, marked as expected to fail. The last case of `outbox-migrations.test.ts` guards against the undone fix.
