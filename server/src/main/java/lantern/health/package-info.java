/**
 * Whether this replica is sick, and which of its neighbours are heard and well. Owns the links
 * inside a region. A core, on the core thread; uses {@code peer} and {@code log}.
 */
package lantern.health;
