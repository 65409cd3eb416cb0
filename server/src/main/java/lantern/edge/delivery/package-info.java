/**
 * Decides what each subscriber is sent next. A subscription is a cursor: live delivery, replay and
 * a slow reader's catching up are all that cursor moving towards its topic's head.
 *
 * <p>One {@link lantern.edge.delivery.Delivery} belongs to one thread. Uses {@code topic}; touches
 * no socket, clock or thread, and iterates in an order that depends only on its inputs.
 */
package lantern.edge.delivery;
