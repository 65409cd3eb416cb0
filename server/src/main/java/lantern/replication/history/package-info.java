/**
 * What replicas show each other so that one history of a lane can be told from another.
 *
 * <p>Holds only values. Uses {@code log} and {@code peer}.
 */
package lantern.replication.history;
