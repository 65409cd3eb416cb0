/** The process: opens the edges, runs the replica's cores on one thread, and drains on SIGTERM. */
package lantern.node.server;
