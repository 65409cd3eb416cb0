# Pages say `lagging` while PostgreSQL is out of connections (open)

**Found by** a model. Its test was marked in 4388e6e7.

**How it shows.** While PostgreSQL is out of connections, pages say `lagging`, though the relay goes on sending their events.

**Why it is open.** [The plain fix is unsafe](full-database-starves-the-relay.md): the refusal may come from a new primary.

**Test.** Marked, in `outbox-rights.test.ts`.
