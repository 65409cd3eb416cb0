/**
 * The one way in which a client port gets events. {@code ServedTopics} stands on one or two {@code
 * TopicSource}s: a replica's own index, and slices from other replicas. It has no thread and no
 * timer, and runs on whichever thread asks it or brings it an event.
 */
package lantern.base.serve;
