/**
 * Knows which life each home is in, and stops the machines that hold an earlier one.
 *
 * <p>Runs on the core thread. Uses {@code history} and {@code peer}; touches no socket, file or
 * clock.
 */
package lantern.replication.fence;
