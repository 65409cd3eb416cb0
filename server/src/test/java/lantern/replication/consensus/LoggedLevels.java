package lantern.replication.consensus;

import lantern.base.cluster.FeatureLevel;
import lantern.base.log.Lane;

/** Lets scenarios read what only this package can. */
public final class LoggedLevels {
  private LoggedLevels() {}

  public static FeatureLevel committedIn(Lane lane) {
    return Configuration.committedIn(lane).level().inForce();
  }
}
