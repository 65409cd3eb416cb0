/**
 * A simulated region in which work costs time, so that it can collapse as real ones do. See
 * design/starved-hosts.md.
 */
package lantern.sim.cost;
