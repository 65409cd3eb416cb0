package lantern.replication.publish;

import java.util.HashMap;
import java.util.Map;
import lantern.base.fairness.Shares;
import lantern.base.log.LaneIndex;
import lantern.base.topic.Keep;
import lantern.base.topic.Topic;

/** Shares a lane's room for kept values among projects, by what each holds there. */
final class KeptRoom {
  private final LaneIndex index;
  private final long maxBytes;
  private final Map<String, Long> addedInBatch = new HashMap<>();
  private long usedBytes;

  KeptRoom(LaneIndex index, int homeLanes) {
    this.index = index;
    this.maxBytes = Keep.HOME_BYTES / homeLanes;
  }

  /** Call it before each batch. */
  void update() {
    usedBytes = index.keptBytes();
    addedInBatch.clear();
  }

  boolean admits(Topic topic) {
    long leftBytes = maxBytes - usedBytes;
    String project = topic.project();
    return Shares.admits(usedBytes, leftBytes)
        || Shares.admits(
            index.keptBytesOf(project) + addedInBatch.getOrDefault(project, 0L), leftBytes);
  }

  void charge(Topic topic, int bytes) {
    usedBytes += bytes;
    if (bytes != 0) addedInBatch.merge(topic.project(), (long) bytes, Long::sum);
  }
}
