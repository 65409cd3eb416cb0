package lantern.node.replica;

/**
 * What a replica's core may hold on the heap.
 *
 * @param publishBytes of publishes that await their answer, whoever brought them
 * @param windowBytes of other homes' lanes that have arrived and are not yet stored
 * @param reserveBytes what the busiest of those lanes may borrow on top
 * @param roomBytes of the members of rooms, in the lanes that it leads
 */
public record CoreBudgets(long publishBytes, long windowBytes, long reserveBytes, long roomBytes) {}
