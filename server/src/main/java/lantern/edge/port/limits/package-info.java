/**
 * How much of the machine clients may use, and who is refused first when something runs short. All
 * of the port's threads share it.
 */
package lantern.edge.port.limits;
