/**
 * Lets a gateway use a replica's topics, freshness and publishing over a link. {@link
 * lantern.remote.Upstream} is the gateway's end and {@link lantern.remote.GatewayService} the
 * replica's. Each runs on one thread, and touches no socket, file or clock.
 */
package lantern.remote;
