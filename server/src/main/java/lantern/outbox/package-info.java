/**
 * Publishes the rows of an application's PostgreSQL outbox, through the Java publisher.
 *
 * <p>There is one cure for every disagreement between the database and Lantern: the board's number
 * moves past both, and a reset row replaces its waiting rows. Every step is a transaction or a
 * keyed publish, so relays need no leader, and any of them may die at any point.
 */
package lantern.outbox;
