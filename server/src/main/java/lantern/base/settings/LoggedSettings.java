package lantern.base.settings;

import lantern.base.cluster.Region;

/**
 * One replica's word on what a home's log says.
 *
 * @param isCurrent it has just read them in its own copy, which is level with a working home. Any
 *     other word may be out of date, or from a drill.
 */
public record LoggedSettings(Region home, HomeSettings settings, boolean isCurrent) {
  public LoggedSettings asHearsay() {
    return new LoggedSettings(home, settings, false);
  }
}
