/**
 * Moves committed entries: into each region once, along a tree that avoids dead and full links, and
 * from there to every replica.
 *
 * <p>There is one verb, "send me this lane from this mark", between an {@code Inlet} and an {@code
 * Outlet}. In each region one replica is a lane's <em>porter</em> ({@code Duty}): it pulls the lane
 * from a parent region ({@code Router}, over an {@code Uplink}) and serves it to others ({@code
 * Guests}). The rest pull it from a neighbour ({@code Copier}).
 *
 * <p>Runs on the core thread. Uses {@code log} and {@code peer}; touches no socket, file or clock.
 */
package lantern.relay;
