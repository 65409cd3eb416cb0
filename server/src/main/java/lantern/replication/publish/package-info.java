/**
 * Carries a publish from any replica to its lane's leader, numbers its events there, and brings
 * back the answer. A refusal is given only where no copy can have reached a log. Runs on the core
 * thread. Uses {@code consensus}, {@code log} and {@code peer}; touches no socket, file or clock.
 */
package lantern.replication.publish;
