package lantern.replication.publish;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import lantern.base.admission.Outcome;
import lantern.base.log.Room;
import lantern.base.topic.Topic;

/**
 * Caps what a lane stores of one topic, so that a flood on one does not reach the rest of its
 * project. While disks are short it caps each project too.
 */
final class TopicThrottle {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(250);

  // What one topic may store in a window. The request that passes the limit is still taken whole.
  private static final int USUAL_BYTES = 8 << 20;
  private static final int BACKLOGGED_BYTES = 256 << 10;

  /** Likewise, for one project. */
  private static final int SHORT_OF_ROOM_BYTES = 32 << 10;

  /** Past this, a slot's topics are counted one by one. */
  private static final int SLOT_BYTES = 16 << 10;

  /** By the topic's hash, so that the many quiet topics take no memory of their own. */
  private final int[] storedBytes = new int[1 << 13];

  private final Map<Topic, Integer> storedBytesByBusyTopic = new HashMap<>();
  private final Map<String, Integer> storedBytesByProject = new HashMap<>();

  private boolean charged;
  private long windowEndNanos = Long.MIN_VALUE;
  private Room room = Room.PLENTY;
  private Set<String> backlogged = Set.of();

  /**
   * Call it before each batch.
   *
   * @param backlogged the projects that have much waiting. See {@link Draft#projectOf}
   */
  void update(Room room, Set<String> backlogged, long nowNanos) {
    this.room = room;
    this.backlogged = backlogged;
    if (nowNanos < windowEndNanos) return;
    windowEndNanos = nowNanos + WINDOW_NANOS;
    if (charged) Arrays.fill(storedBytes, 0);
    storedBytesByBusyTopic.clear();
    storedBytesByProject.clear();
    charged = false;
  }

  Optional<Outcome> refusal(Topic topic) {
    if (room == Room.FULL
        || (room == Room.SHORT
            && storedBytesByProject.getOrDefault(topic.project(), 0) >= SHORT_OF_ROOM_BYTES)) {
      return Optional.of(Outcome.Refused.NO_DISK_SPACE);
    }
    int stored = storedBytesByBusyTopic.getOrDefault(topic, 0);
    boolean isFlooded =
        stored >= USUAL_BYTES
            || (stored >= BACKLOGGED_BYTES
                && (backlogged.contains(topic.project()) || backlogged.contains("")));
    return isFlooded ? Optional.of(Outcome.Refused.OVERLOADED) : Optional.empty();
  }

  void charge(Topic topic, int bytes) {
    int slot = slot(topic);
    int stored =
        bytes
            + (storedBytesByBusyTopic.get(topic) instanceof Integer own ? own : storedBytes[slot]);
    if (stored > SLOT_BYTES) storedBytesByBusyTopic.put(topic, stored);
    else storedBytes[slot] = stored;
    if (room == Room.SHORT) storedBytesByProject.merge(topic.project(), bytes, Integer::sum);
    charged = true;
  }

  private int slot(Topic topic) {
    return topic.hashCode() & (storedBytes.length - 1);
  }
}
