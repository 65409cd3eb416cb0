/**
 * Gets an event numbered, committed in its home, and copied into every region. It uses only {@code
 * base}, and touches no socket, file or clock.
 */
package lantern.replication;
