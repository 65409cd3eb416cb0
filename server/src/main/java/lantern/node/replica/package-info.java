/**
 * One replica's protocol cores, wired together and driven a turn at a time. The server and the
 * simulator both run this; it touches no socket, file or clock.
 */
package lantern.node.replica;
