/**
 * The client port: publish, history, WebSocket and server-sent events, with their tokens, origins
 * and limits. It parses and encodes; {@code delivery} decides what a subscriber is sent.
 *
 * <p>Each connection belongs to one {@link lantern.edge.port.Shard}, an event loop with a delivery
 * core of its own, so shards share nothing but {@link lantern.edge.port.Admission}. The rest of the
 * replica is reached only through {@code Topics}, {@code Freshness} and {@code Publisher}.
 */
package lantern.edge.port;
