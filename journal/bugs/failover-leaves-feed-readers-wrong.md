# After a database failover, a feed's readers stayed wrong

**Found by** a model testing faults that users of similar systems have reported. Another, testing the connectors, found the last three cases.

**How it showed.** A standby missed two edits and was promoted. A board's page reloaded. `useFeed` said `live`, with the lost edit and a board that did not exist, and the manual's sink had them too. With the relay stopped, the overview was `live` and stale. The sink also missed a `truncate`, died on the outbox's own events in a home's feed, and rounded 64-bit numbers.

**Cause.** A new generation shows only in the heartbeat, until a board's next edit. Neither reader knew its snapshot's generation.

**Fix.** `useFeed` takes `generationOf`, and then follows the heartbeats with the code that boards use. An event that is numbered below the generation, as from an old primary that has come back, is never shown. The sink asks its source for the generation every 5 s, stores it with its cursor, and copies every board when it changes. It logs an earlier generation's edits without applying them, skips the outbox's topics, and keeps JSON as text.

**Options passed over.**

- Finding the heartbeats through `~names`, which would need no change in the page. That is a guess: a home may have several databases, a dead relay announces nothing, and no heartbeat says which database a snapshot came from.
- Having the relay reset each feed. It cannot know the projects whose only boards were lost, and a dead relay resets nothing.

**Tests.** `overview.test.ts`, and the last test of `change-log.test.ts`. The finder's script had a page that gave no generation, and never restarted its sink. It now does both, as the manual says, and judges as before.

**Cost.** A page must give its generation, as a board's must. The sink's table `cursors` has a new column, and each generation costs it a full copy.
