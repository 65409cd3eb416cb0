package lantern.edge.delivery;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import lantern.base.fairness.Ration;
import org.jspecify.annotations.Nullable;

/**
 * The values that one thread's watchers were last sent, from which their next can be written as a
 * delta. A watcher whose base has been dropped for room gets a whole value.
 */
final class DeltaBases {
  /** A delta's own frame would take up most of the gain on a smaller value. */
  static final int VALUE_MIN_BYTES = 256;

  /** Watchers at the slowest pace wake in 50 groups, and each group may hold another value. */
  static final int MAX_A_TOPIC = 64;

  /** Deltas take time by their own size, so this keeps them to about a tenth of the thread. */
  static final int WORK_BYTES_A_TICK = 200_000;

  /** A delta for this many watchers repays the work, whatever is left of the ration. */
  static final int CROWD = 32;

  private static final int OVERHEAD_BYTES = 640;

  /** One value, shared by the watchers that hold it. */
  final class Base {
    private final TopicFeed feed;

    /** Null once it has been dropped. */
    private Frame.@Nullable Value value;

    private int holders;

    /** The number that {@link #delta} leads to. */
    private long triedSeq;

    private Frame.@Nullable Delta delta;

    private Base(TopicFeed feed, Frame.Value value) {
      this.feed = feed;
      this.value = value;
    }

    /** Null if the whole value should be sent. Past half its size, deflating it gains as much. */
    Frame.@Nullable Delta deltaTo(Frame.Value next, long nowNanos) {
      if (value == null || !value.at().epoch().equals(next.at().epoch())) return null;
      if (triedSeq == next.at().seq()) return delta;
      String project = feed.topic.project();
      if (holders < CROWD && !work.allows(project, nowNanos)) return null;
      triedSeq = next.at().seq();
      int maxBytes = Math.min(value.data().length, next.data().length) / 2;
      byte[] text = FossilDelta.between(value.data(), next.data(), maxBytes);
      int workBytes = (text == null ? maxBytes : text.length) + next.data().length / 64;
      if (holders < CROWD) work.take(project, workBytes, nowNanos);
      delta = text == null ? null : new Frame.Delta(feed.topic, next.at(), value.at().seq(), text);
      return delta;
    }

    void release() {
      if (--holders == 0) drop();
    }

    private void drop() {
      if (value == null) return;
      bytes -= heapBytesOf(value);
      value = null;
      delta = null;
      all.remove(this);
      byFeed.computeIfPresent(feed, (_, its) -> its.remove(this) && its.isEmpty() ? null : its);
    }
  }

  // Both oldest first.
  private final SequencedSet<Base> all = new LinkedHashSet<>();
  private final Map<TopicFeed, ArrayDeque<Base>> byFeed = new HashMap<>();

  private final Ration<String> work;
  private long maxBytes;
  private long bytes;

  DeltaBases(long nowNanos) {
    long ticksASecond = Duration.ofSeconds(1).dividedBy(Delivery.TICK);
    this.work = new Ration<>(ticksASecond * WORK_BYTES_A_TICK, WORK_BYTES_A_TICK, nowNanos);
  }

  void setMaxBytes(long most) {
    maxBytes = most;
  }

  /** For a watcher that has just been sent this. Null if it is no base; otherwise release it. */
  @Nullable Base hold(TopicFeed feed, Frame.Latest sent) {
    if (!(sent instanceof Frame.Value value) || value.data().length < VALUE_MIN_BYTES) return null;
    var ofTopic = byFeed.computeIfAbsent(feed, _ -> new ArrayDeque<>(2));
    Base base = ofTopic.peekLast();
    if (base == null || base.value == null || !base.value.at().equals(value.at())) {
      base = new Base(feed, value);
      ofTopic.addLast(base);
      all.addLast(base);
      bytes += heapBytesOf(value);
      if (ofTopic.size() > MAX_A_TOPIC) ofTopic.getFirst().drop();
      while (bytes > maxBytes) all.getFirst().drop();
    }
    base.holders++;
    return base;
  }

  long bytes() {
    return bytes;
  }

  /** With room for a delta. */
  private static long heapBytesOf(Frame.Value value) {
    return value.data().length * 3L / 2 + OVERHEAD_BYTES;
  }
}
