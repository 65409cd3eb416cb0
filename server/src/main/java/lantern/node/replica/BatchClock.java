package lantern.node.replica;

import java.util.function.LongSupplier;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Levels;
import lantern.base.log.Lane;
import lantern.base.topic.TopicEvent;

/** The time that a leader writes in a batch. There is none until every process can read one. */
record BatchClock(Levels levels, LongSupplier wallMillis) {
  Lane giveTo(Lane lane) {
    lane.index().timeBatchesBy(this::millis);
    return lane;
  }

  private long millis() {
    if (!levels.allows(FeatureLevel.RELEASE_0_6)) return TopicEvent.NO_TIME;
    return Math.max(1, wallMillis.getAsLong());
  }
}
