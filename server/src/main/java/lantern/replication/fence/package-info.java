/**
 * Remembers which homes were replaced, and stops the machines that still hold one.
 *
 * <p>Runs on the core thread. Uses {@code history} and {@code peer}; touches no socket, file or
 * clock.
 */
package lantern.replication.fence;
