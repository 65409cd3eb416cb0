/**
 * The consumer's end. {@code Upstream} picks a replica for each column, its {@code Filter} takes
 * the slices and keeps the positions, and its {@code Mirror} shows the heads to the client port.
 */
package lantern.slices.consume;
