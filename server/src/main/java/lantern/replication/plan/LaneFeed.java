package lantern.replication.plan;

import lantern.base.cluster.Region;

/**
 * One lane in one region, as its puller sees it.
 *
 * @param parent the region that it pulls from or is moving to; in the home, the home
 * @param rate the lane's bytes a second, in the home
 * @param burstRate what it has held for the last half second, in the home
 */
public record LaneFeed(Region parent, long rate, long burstRate, long lagMillis) {
  /** The lag that a live region may report. */
  static final double LIVE_MILLIS = 1000;
}
