package lantern.base.topic;

import java.util.OptionalLong;
import lantern.base.cluster.Region;

/** How far this replica is behind each home. Safe on any thread. */
public interface Freshness {
  Standing of(Region home);

  /**
   * @param asOfNanos a {@link System#nanoTime} such that {@link Topics} already has every event
   *     that the home acknowledged before it. Empty if the home was never heard.
   * @param cutOff there is no path to the home, or it has no majority
   */
  record Standing(OptionalLong asOfNanos, boolean cutOff) {}
}
