/**
 * Links between regions, over datagrams. A link delivers messages in order, and drops those that
 * parity cannot rebuild: it never sends anything again, so that its users may ask for what they
 * lack by any path. The receiver measures the link and sets the sender's rate.
 *
 * <p>Runs on the core thread. Uses {@code peer}; touches no socket, file or clock.
 */
package lantern.replication.wan;
