/**
 * Runs the port's code before real clients do, so that it is compiled by then. It has a port of its
 * own on loopback, and touches none of the process's topics, keys or metrics.
 */
package lantern.edge.port.rehearsal;
