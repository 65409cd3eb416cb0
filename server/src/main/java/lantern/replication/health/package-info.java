/**
 * Whether this replica is sick or behind, and which of its neighbours are heard and well. {@code
 * Vitals} measures its waits, {@code Usual} sums up the neighbours', and {@code HostJudge} holds
 * one against the other. {@code Placement} says where duties belong. Owns the links inside a
 * region. A core, on the core thread; uses {@code peer} and {@code log}.
 */
package lantern.replication.health;
