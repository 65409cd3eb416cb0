/**
 * Judges what publishers and subscribers sent and got against the promises of durability, order and
 * resumption. It sees a cluster only from outside, and touches no socket, file or clock.
 */
package lantern.lab.bench.history;
