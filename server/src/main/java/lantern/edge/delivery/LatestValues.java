package lantern.edge.delivery;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;
import org.jspecify.annotations.Nullable;

/** What one thread's watchers share: each topic's newest frame, and the waits between values. */
public final class LatestValues {
  /** Events outlive retention by as much, so no value is given out long after it has expired. */
  private static final long AGE_NANOS = Delivery.JUDGES_WITHIN.toNanos();

  private static final int OVERHEAD_BYTES = 640;

  private record Recent(Frame.Value value, long atNanos) {
    int bytes() {
      return value.data().length + OVERHEAD_BYTES;
    }
  }

  final DeltaBases bases;

  /** Oldest first. */
  private final SequencedMap<TopicFeed, Recent> recent = new LinkedHashMap<>();

  /** These hold until the head moves, and finding that an event has expired takes a long search. */
  private final Map<TopicFeed, Frame.NoValue> absent = new HashMap<>();

  private final Map<WatchPace, SequencedSet<ValueWatch>> resting = new EnumMap<>(WatchPace.class);
  private final long maxBytes;
  private long bytes;

  LatestValues(long maxBytes, long nowNanos) {
    this.bases = new DeltaBases(nowNanos);
    this.maxBytes = maxBytes;
  }

  /** The read that finds the value at a head, which must not be 0. */
  public static Topics.Read readOf(Topic topic, Cursor head, Topics.Asker asker) {
    var before = new Cursor(head.epoch(), head.seq() - 1);
    return new Topics.Read(topic, before, 1, Subscription.PAGE_MIN_BYTES, false, asker)
        .takingKept();
  }

  /** What such a read has found. Null if it failed, or found nothing and the head has moved. */
  public static Frame.@Nullable Latest foundBy(Topics.Read read, Page page) {
    var at = new Cursor(read.after().epoch(), read.after().seq() + 1);
    return switch (page) {
      case Page.Events(List<TopicEvent> events, _) when !events.isEmpty() ->
          new Frame.Value(at.epoch(), events.getFirst());
      case Page.Expired(Cursor head) when head.equals(at) ->
          new Frame.NoValue(read.topic(), at, Frame.Absence.EXPIRED);
      case Page.Requested(Cursor head) when head.equals(at) ->
          new Frame.NoValue(read.topic(), at, Frame.Absence.REQUESTED);
      default -> null;
    };
  }

  /** The frame for the feed's head, if that takes no read. */
  Frame.@Nullable Latest of(TopicFeed feed) {
    var head = new Cursor(feed.epoch(), feed.head());
    if (head.seq() == 0) return new Frame.NoValue(feed.topic, head, Frame.Absence.UNUSED);
    Frame.Latest known = recent.get(feed) instanceof Recent it ? it.value : absent.get(feed);
    return known != null && known.at().equals(head) ? known : null;
  }

  void put(TopicFeed feed, Frame.Latest latest, long nowNanos) {
    if (!latest.at().equals(new Cursor(feed.epoch(), feed.head()))) return;
    forget(feed);
    switch (latest) {
      case Frame.NoValue none -> absent.put(feed, none);
      case Frame.Value value -> {
        var added = new Recent(value, nowNanos);
        recent.put(feed, added);
        bytes += added.bytes();
        while (bytes > maxBytes) forget(recent.firstEntry().getKey());
      }
    }
  }

  void forget(TopicFeed feed) {
    absent.remove(feed);
    if (recent.remove(feed) instanceof Recent old) bytes -= old.bytes();
  }

  /** In the order in which their rests end. */
  SequencedSet<ValueWatch> resting(WatchPace pace) {
    return resting.computeIfAbsent(pace, _ -> new LinkedHashSet<>());
  }

  void tick(long nowNanos) {
    while (!recent.isEmpty() && nowNanos - recent.firstEntry().getValue().atNanos > AGE_NANOS) {
      forget(recent.firstEntry().getKey());
    }
    for (var queue : resting.values()) {
      while (!queue.isEmpty() && queue.getFirst().wakeIfRested(nowNanos)) queue.removeFirst();
    }
  }
}
