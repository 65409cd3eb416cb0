/**
 * Lets a process use lanes that it does not keep: their topics, freshness and publishing. That
 * process is a consumer: a gateway, or a replica of another column. To the replica that serves it,
 * a consumer is a filter, the topics that its clients use, and a position in each lane.
 *
 * <p>{@code serve} and {@code consume} are the two ends, and share only {@code message}. Each end
 * runs on one thread, and touches no socket, file or clock.
 */
package lantern.slices;
