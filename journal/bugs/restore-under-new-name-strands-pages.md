# Pages never heard of a restore under another name

**Found by** a model testing the clients and connectors. `pg_dump -n public` was restored into a database with a new name. Open pages kept the lost edits, and said `lagging` for good.

**Cause.** That backup lacks the relay's tables, so heartbeats went out under the new database's name, where those pages did not listen.

**Fix.** The name in use is also kept as the comment of `lantern_tables`, which such a backup holds.

**Test.** `outbox-stalls.test.ts`, its last case.

**Wrong guesses.** Pages that reload after a long silence would poll a database that is in trouble.

**Cost.** Two copies that share a cluster need `--name`, as they did after a whole dump.

**Still open.** A backup with `--no-comments`, or of the two tables alone, still loses the name.
