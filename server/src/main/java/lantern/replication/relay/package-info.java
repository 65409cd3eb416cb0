/**
 * Moves committed entries: into each region once, along a tree that avoids dead and full links, and
 * from there to every replica.
 *
 * <p>In each region one replica has the {@code Duty} of pulling a lane. Its {@code Puller}
 * subscribes to a parent region, and requests what that link loses from any region; the {@code
 * Children} there cut entries into pieces. The other replicas copy the lane from a neighbour, over
 * a stream between an {@code Inlet} and an {@code Outlet}.
 *
 * <p>Runs on the core thread. Uses {@code log}, {@code peer} and {@code wan}; touches no socket,
 * file or clock.
 */
package lantern.replication.relay;
