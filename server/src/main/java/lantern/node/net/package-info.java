/**
 * The peer port: TCP connections with their TLS, greetings and framing, and sealed datagrams over
 * UDP. The Netty edge of {@code peer}; a {@code PeerNetwork} runs on one thread.
 */
package lantern.node.net;
