/**
 * Links between replicas as the protocol cores see them, and the encoding of what they carry. Runs
 * on the core thread; touches no socket, file or clock.
 */
package lantern.base.peer;
