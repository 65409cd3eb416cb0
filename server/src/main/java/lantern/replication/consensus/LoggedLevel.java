package lantern.replication.consensus;

import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Levels;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;

/**
 * What a lane's configuration records of feature levels.
 *
 * @param inForce the entries from here on may use this level's formats
 * @param founded every leader that has written a configuration knew this level
 */
record LoggedLevel(FeatureLevel inForce, FeatureLevel founded) {
  /** That of a configuration that records none. */
  static final LoggedLevel BASE = new LoggedLevel(FeatureLevel.BASE, FeatureLevel.BASE);

  static final LoggedLevel OF_EMPTY_LOG = new LoggedLevel(FeatureLevel.BASE, FeatureLevel.NEWEST);

  static LoggedLevel read(WireReader in) {
    return new LoggedLevel(FeatureLevel.nearest(in.count()), FeatureLevel.nearest(in.count()));
  }

  WireWriter write(WireWriter out) {
    return out.number(inForce.number()).number(founded.number());
  }

  /** As a leader with these levels writes it. */
  LoggedLevel updated(Levels levels) {
    return new LoggedLevel(inForce.max(levels.inForce()), founded.min(levels.release().newest()));
  }
}
