package lantern.storage.index;

import java.io.UncheckedIOException;
import lantern.base.batch.Batch;
import lantern.base.batch.TopicDigest;
import lantern.base.log.Entry;
import lantern.base.topic.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * Knows which topics have had an event in a lane's newest epoch. A page needs that to tell a stale
 * snapshot of an earlier epoch from the snapshot of a board that nobody has edited since.
 *
 * <p>The marks are kept among the heads, under derived digests, so they are stored and copied with
 * those. One gives the position at which an epoch starts. If that is 1, every event is of that
 * epoch. Only in a later epoch does each edited topic get a mark too, with the same position.
 *
 * <p>Release 0.5.0 makes no marks. A missing mark only hides an event, and none is ever made up.
 */
final class EpochMarks {
  private static final long UNKNOWN = 0;
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  /** Where an epoch's first entry is, or {@link #UNKNOWN}. */
  record Start(Epoch epoch, long position) {
    /** Whether the epoch took over events of an earlier one. */
    boolean hasInherited() {
      return position > 1;
    }
  }

  private final TopicHeads heads;
  private volatile Start current = new Start(Epoch.NONE, UNKNOWN);

  EpochMarks(TopicHeads heads) {
    this.heads = heads;
  }

  /**
   * The start of an entry's epoch. It may wait for the disk if no entry came before.
   *
   * @param previous the last that was added, or {@link Entry#NONE}
   */
  Start startOf(Entry entry, Entry previous) {
    var epoch = entry.epoch();
    if (epoch.equals(current.epoch)) return current;
    if (entry.position() == 1 || previous.position() > 0) return new Start(epoch, entry.position());
    try {
      return new Start(epoch, heads.get(digestOf(epoch)));
    } catch (UncheckedIOException unreadable) {
      return new Start(epoch, UNKNOWN);
    }
  }

  /** Takes an entry, by the start of its epoch and its batch. */
  void add(Start start, @Nullable Batch batch) {
    if (!start.equals(current) && start.position != UNKNOWN) mark(digestOf(start.epoch), start);
    current = start;
    if (batch == null || !start.hasInherited()) return;
    for (var group : batch.groups()) mark(markOf(group.topic()), start);
  }

  /** How many of the heads stand for the lane's newest epoch, and not for a topic. */
  int ofLane() {
    return current.position == UNKNOWN ? 0 : 1;
  }

  /** Whether {@link #hasEvent} needs no read. */
  boolean isFetched(TopicDigest topic) {
    return !current.hasInherited() || heads.peek(markOf(topic)).isPresent();
  }

  /** May wait for the disk. */
  void fetch(TopicDigest topic) {
    if (current.hasInherited()) heads.fetch(markOf(topic));
  }

  /**
   * Whether a topic, with that head in that epoch, is known to have had an event in it. Safe on any
   * thread.
   */
  boolean hasEvent(TopicDigest topic, Epoch epoch, long head) {
    var start = current;
    if (head == 0 || start.position == UNKNOWN || !epoch.equals(start.epoch)) return false;
    return !start.hasInherited() || heads.peek(markOf(topic)).orElse(0) == start.position;
  }

  private void mark(TopicDigest digest, Start start) {
    heads.recent.raise(digest.high(), digest.low(), start.position);
  }

  private static TopicDigest markOf(TopicDigest topic) {
    return new TopicDigest(topic.high(), topic.low() ^ MIXER);
  }

  private static TopicDigest digestOf(Epoch epoch) {
    return new TopicDigest(epoch.value() * MIXER, MIXER);
  }
}
