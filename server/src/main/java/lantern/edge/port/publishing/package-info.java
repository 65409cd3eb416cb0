/**
 * Takes a publish from its first byte to its answer: reads the body, admits or refuses it, and
 * hands it to the replica.
 */
package lantern.edge.port.publishing;
