/**
 * Seals, by which any client can witness that a home has been rolled back. A seal is a home's
 * signed word of how far each of its lanes had come. A client shows its seal to get a newer one.
 *
 * <p>Safe on any thread. Uses {@code log} and {@code peer}; touches no socket, file or clock.
 */
package lantern.base.seal;
