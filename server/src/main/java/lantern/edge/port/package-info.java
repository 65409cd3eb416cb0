/**
 * The client port: publish, history, WebSocket and server-sent events. This package holds the
 * connections; {@code delivery} decides what a subscriber is sent.
 *
 * <p>Each connection belongs to one {@link lantern.edge.port.Shard}, an event loop with a delivery
 * core of its own, so shards share nothing but their {@code limits}. The rest of the replica is
 * reached only through {@code Topics}, {@code Freshness} and {@code PublishService}.
 */
package lantern.edge.port;
