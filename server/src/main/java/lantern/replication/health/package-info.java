/**
 * Whether this replica is sick or behind, and which of its neighbours are heard and well. {@code
 * Vitals} measures its waits, {@code Usual} sums up the neighbours', and {@code Sickness} and
 * {@code ReplicaLag} judge one against the other. Owns the links inside a region. A core, on the
 * core thread; uses {@code peer} and {@code log}.
 */
package lantern.replication.health;
