/**
 * Lets a gateway use a replica's topics, freshness and publishing over a link. To its replica a
 * gateway is a filter, the topics that its clients use, and a position in each lane.
 *
 * <p>{@link lantern.slices.GatewayService} is the replica's end: a {@code Slicer} for each lane
 * cuts every gateway's slices from the log. {@link lantern.slices.Upstream} is the gateway's end:
 * its {@code Filter} takes the slices and keeps the positions, and its {@code Mirror} shows the
 * heads to the client port. Each end runs on one thread, and touches no socket, file or clock.
 */
package lantern.slices;
