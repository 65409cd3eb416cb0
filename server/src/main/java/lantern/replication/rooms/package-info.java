/**
 * Turns the notes that reach a lane's leader into rosters, as design/presence.md describes. It runs
 * on the core thread, keeps nothing that senders and stored rosters cannot repeat, and touches no
 * socket, file or clock.
 */
package lantern.replication.rooms;
