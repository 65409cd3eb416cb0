/**
 * Gets bytes onto a client's socket in few writes, and bounds what a socket that takes none may
 * hold. It knows nothing of HTTP or frames. Runs on a gateway shard's thread, apart from the {@link
 * lantern.edge.port.wire.SpillFile}.
 */
package lantern.edge.port.wire;
