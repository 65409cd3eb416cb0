package lantern.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.base.cluster.Region;
import lantern.base.log.Entry;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Writer;

/** The one true history of a lane in one epoch, from position 1. */
public final class Truth {
  /** A committed event. Each attempt has its own data, so the data names it. */
  public record Stored(String data, String key, long position) {}

  final List<Entry> entries = new ArrayList<>();
  final List<Long> committedAtNanos = new ArrayList<>();
  final Map<Region, List<Long>> reachedAtNanos = new HashMap<>();

  /** When each key's publish was acknowledged, within its 5 s, or else when it was sent. */
  final Map<String, Long> keyCountsFromNanos = new HashMap<>();

  final Map<Topic, Writer> owners = new HashMap<>();

  final FeedTruth feeds = new FeedTruth();

  int voters;

  /** How far a leader that could commit nothing has said, in time, that the lane has expired. */
  long overdueThrough;

  private final Map<Topic, List<Stored>> topics = new HashMap<>();

  Entry last() {
    return entries.isEmpty() ? Entry.NONE : entries.getLast();
  }

  List<Stored> events(Topic topic) {
    return topics.computeIfAbsent(topic, _ -> new ArrayList<>());
  }

  public long head(Topic topic) {
    return topic.isPart() ? feeds.head(topic) : events(topic).size();
  }

  public Stored event(Topic topic, long seq) {
    Judge.require(seq <= head(topic), "an event that a client sees has committed in its epoch");
    return topic.isPart() ? feeds.event(topic, seq) : events(topic).get((int) seq - 1);
  }

  /** Whether the topic's events up to that number all came before the end of that epoch. */
  boolean isQuietSince(Epoch epoch, Topic topic, long seq) {
    return seq == 0
        || entries.stream()
            .skip(event(topic, seq).position - 1)
            .anyMatch(entry -> entry.epoch().equals(epoch));
  }

  /** The number of the last reset up to this one, or 0. */
  public long lastReset(Topic topic, long throughSeq) {
    long seq = throughSeq;
    while (seq > 0 && !Batches.isReset(event(topic, seq).data)) seq--;
    return seq;
  }

  /** A replica with no room takes its leader's word, before any entry has it. */
  boolean mayBeRefused(Topic topic, long seq) {
    return hasExpired(topic, seq)
        || (seq <= head(topic) && event(topic, seq).position <= overdueThrough);
  }

  public boolean hasExpired(Topic topic, long seq) {
    return seq <= head(topic) && event(topic, seq).position <= last().expiredThrough();
  }
}
