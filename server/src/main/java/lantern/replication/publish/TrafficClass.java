package lantern.replication.publish;

/**
 * The two classes of publishes on a link, of which the first goes first. The order is part of the
 * peer format.
 */
enum TrafficClass {
  LIGHT,

  /** From a project that has more on the link than the average one, and more than a little. */
  HEAVY
}
