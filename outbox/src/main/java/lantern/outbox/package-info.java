/**
 * Publishes the rows of an application's PostgreSQL outbox, through the Java publisher.
 *
 * <p>The outbox owns its boards' topics, so Lantern refuses anyone else's events there.
 *
 * <p>When one board and Lantern disagree, the board's number moves past both, and a reset row
 * replaces its waiting rows. When the whole database may have lost history, it gets a new
 * generation, which pages learn from a {@link lantern.outbox.Heartbeat}. Every step is a
 * transaction or a keyed publish, so relays need no leader and no disk, and any of them may die at
 * any point.
 */
package lantern.outbox;
