# Pages never heard of a restore under another name

**Found by** a model testing the clients and connectors. `pg_dump -n public` was restored into a database with a new name. Open pages kept the lost edits, and said `lagging` for good.

**Cause.** That backup lacks the relay's tables, so heartbeats go out under the new database's name, where those pages did not listen.

**Fix.** After each heartbeat a relay gives its name and that heartbeat's number on `HOME/_outbox/~names`. A page that has heard none of its own for 12 s listens there. It reloads if it hears of a name that began after its snapshot was asked for. A neighbouring database's name is older, so an outage starts no rush, and the new snapshot is younger than the name, so the reloading ends. This also mends pages after a change of `--name`. A name that was used before has high numbers, so the relay gives its generation's age instead, if that is less.

**Tried, and undone.** The name in use was kept as a function's comment, which such a backup holds. But so does `pg_dump --schema-only`. A model attacking the fix made a second shard that way, and the two databases took turns at starting generations without end.

**Tests.** "pages reload after the application's schema is restored under another name" and the case after it in `outbox-migrations.test.ts`, and "in a silence, reloads" in `heartbeat.test.ts`.

**Cost.** One more small event for each heartbeat, and one more subscription for a connection whose heartbeats are missing.

A page that loaded from the old database after the new one's relay had begun [needs a second rule](late-switch-strands-pages.md).
