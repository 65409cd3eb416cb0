# A cursor from the future skipped events if its topic was shared

**Found by** a model testing the clients, the hooks and the outbox.

**How it showed.** A topic was at 3. A second subscription on the same client came with the cursor 10, got no reset, and missed events 4 to 10.

**Cause.** A connection has one stream of a topic, so the replica judged only the lowest cursor.

**Fix.** If a cursor is past the head for 2 s while the home is `live`, the client asks for the stream again. The replica then has all that the home had when the cursor was given, so a lower head in its answer proves the cursor wrong. Asking with the suspect cursor was passed over: a replica never says that a cursor is good, so the other subscriptions would wait with no end.

**What is left.** If the topic reaches the wrong cursor within those 2 s, nothing shows it. A replica has the same limit, with a shorter time. It cannot be none: until the home has answered, the cursor looks like a right one from a replica that is further on, and by then the home may have passed it. That is [left to the user](future-cursor-is-reached.md).

**Tests.** "a cursor past the home's last number is reset", and the two after it, in `sharing.test.ts`.

**Cost.** The topic's other subscriptions say `catching_up` for a round trip.
