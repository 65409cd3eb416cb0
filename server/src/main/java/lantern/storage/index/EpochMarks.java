package lantern.storage.index;

import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import lantern.base.batch.Batch;
import lantern.base.batch.TopicDigest;
import lantern.base.log.Entry;
import lantern.base.topic.Epoch;
import org.jspecify.annotations.Nullable;

/**
 * Knows since which epoch each topic has had no event. A page needs that to tell a stale snapshot
 * of an earlier epoch from the snapshot of a board that nobody has edited since.
 *
 * <p>The marks are kept among the heads, under derived digests, so they are stored and copied with
 * those. One gives the position at which an epoch starts. If that is 1, every event is of that
 * epoch. Only in a later epoch does each edited topic get a mark too, with the same position. When
 * an epoch ends, two more marks say which epoch a position stood for.
 *
 * <p>Release 0.5.0 makes no marks. Any topic may have been edited in an epoch of which it applied
 * an entry.
 */
final class EpochMarks {
  private static final long UNKNOWN = 0;
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  /** The last position whose edits were marked. */
  private static final TopicDigest MARKED_THROUGH = new TopicDigest(0, MIXER + 1);

  /** The last position of the last epoch that ended with some of its edits unmarked. */
  private static final TopicDigest UNMARKED_THROUGH = new TopicDigest(MIXER, MIXER + 1);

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
      var start = new Start(epoch, heads.get(digestOf(epoch)));
      boolean hasGap = start.hasInherited() && heads.get(MARKED_THROUGH) < entry.position() - 1;
      return hasGap ? new Start(epoch, UNKNOWN) : start;
    } catch (UncheckedIOException unreadable) {
      return new Start(epoch, UNKNOWN);
    }
  }

  /** Takes an entry, with the start of its epoch. */
  void add(Start start, long position, @Nullable Batch batch) {
    if (!start.equals(current) && start.position != UNKNOWN) {
      mark(digestOf(start.epoch), start.position);
      if (position == start.position && !current.epoch.equals(Epoch.NONE)) endAt(position - 1);
    }
    current = start;
    if (!start.hasInherited()) return;
    mark(MARKED_THROUGH, position);
    if (batch == null) return;
    for (var group : batch.groups()) mark(markOf(group.topic()), start.position);
  }

  private void endAt(long lastPosition) {
    if (!current.hasInherited()) mark(UNMARKED_THROUGH, lastPosition);
    long position = current.hasInherited() ? current.position : lastPosition;
    // A head has no room for a whole epoch, and is never 0.
    mark(halfOfEpochAt(position, 0), 1 + (current.epoch.value() >>> Integer.SIZE));
    mark(halfOfEpochAt(position, 1), 1 + Integer.toUnsignedLong((int) current.epoch.value()));
  }

  /** How many of the heads stand for the lane's newest epoch, and not for a topic. */
  int ofLane() {
    return current.position == UNKNOWN ? 0 : 1;
  }

  /** Whether {@link #quietSince} needs no read. */
  boolean isFetched(TopicDigest topic) {
    return quietSince(topic, heads::peek).isPresent();
  }

  /** May wait for the disk. */
  void fetch(TopicDigest topic) {
    quietSince(
        topic,
        digest -> {
          heads.fetch(digest);
          return heads.peek(digest);
        });
  }

  /** See {@link lantern.base.topic.Topics#quietSince}. It is as of the last entry added. */
  Epoch quietSince(TopicDigest topic) {
    return quietSince(topic, heads::peek).orElse(Epoch.NONE);
  }

  /** Empty if a mark is not in memory. */
  private Optional<Epoch> quietSince(TopicDigest topic, Function<TopicDigest, OptionalLong> marks) {
    var start = current;
    if (!start.hasInherited()) return Optional.of(Epoch.NONE);
    var edited = marks.apply(markOf(topic));
    var unmarked = marks.apply(UNMARKED_THROUGH);
    if (edited.isEmpty() || unmarked.isEmpty()) return Optional.empty();
    long position = Math.max(edited.getAsLong(), unmarked.getAsLong());
    if (position >= start.position) return Optional.of(Epoch.NONE);
    var high = marks.apply(halfOfEpochAt(position, 0));
    var low = marks.apply(halfOfEpochAt(position, 1));
    if (high.isEmpty() || low.isEmpty()) return Optional.empty();
    if (high.getAsLong() == 0) return Optional.of(Epoch.NONE);
    return Optional.of(new Epoch(((high.getAsLong() - 1) << Integer.SIZE) | (low.getAsLong() - 1)));
  }

  private void mark(TopicDigest digest, long value) {
    heads.recent.raise(digest.high(), digest.low(), value);
  }

  private static TopicDigest halfOfEpochAt(long position, int half) {
    return new TopicDigest((2 * position + half) * MIXER, MIXER + 2);
  }

  private static TopicDigest markOf(TopicDigest topic) {
    return new TopicDigest(topic.high(), topic.low() ^ MIXER);
  }

  private static TopicDigest digestOf(Epoch epoch) {
    return new TopicDigest(epoch.value() * MIXER, MIXER);
  }
}
