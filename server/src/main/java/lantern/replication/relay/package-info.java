/**
 * Moves committed entries: into each region once, along a tree that avoids dead and full links, and
 * from there to every replica.
 *
 * <p>{@code Relay} takes the messages and the time, and hands each to its {@code LaneRelay}. That
 * joins the packages below. In each region one replica has the {@code duty} of a lane, and {@code
 * pull}s it from a parent region, whose replicas {@code serve} it in pieces. The other replicas
 * {@code copy} the lane from a neighbour. {@code repair} mends a copy that is damaged or out of
 * date.
 *
 * <p>All of it runs on the core thread. Uses {@code log}, {@code peer} and {@code wan}; touches no
 * socket, file or clock.
 */
package lantern.replication.relay;
