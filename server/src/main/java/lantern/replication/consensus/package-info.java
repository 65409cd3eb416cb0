/**
 * Decides what each home lane holds: Raft among all the home's replicas, extended for disks that
 * come back empty or old. Start with {@link lantern.replication.consensus.Configuration} for that
 * extension, then read the three roles. Runs on the core thread. Uses {@code log} and {@code peer};
 * touches no socket, file or clock.
 */
package lantern.replication.consensus;
