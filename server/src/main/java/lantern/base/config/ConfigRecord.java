package lantern.base.config;

/**
 * What a replica has in force, as its folder records it.
 *
 * @param orders how many orders to narrow residency the cluster has had, as far as it knows
 */
public record ConfigRecord(Config config, int orders) {
  /** A process with no record has nothing to delete, so any replica's lists count as newer. */
  static ConfigRecord unrecorded(Config config) {
    return new ConfigRecord(config, -1);
  }
}
