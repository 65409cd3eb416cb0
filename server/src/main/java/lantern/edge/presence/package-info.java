/**
 * Keeps one port thread's members of rooms, and reports them to each lane's leader, as
 * design/presence.md describes. It touches no socket, file or clock.
 */
package lantern.edge.presence;
