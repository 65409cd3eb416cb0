package lantern.publish;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import lantern.log.LaneIndex;
import lantern.log.LaneIndex.Numbered;
import lantern.publish.Outcome.Refused;
import lantern.topic.Cursor;
import lantern.topic.Epoch;
import lantern.topic.Topic;
import org.jspecify.annotations.Nullable;

/** Numbers the events of one entry, on a worker. */
final class Numbering {
  private static final int END = -1;

  /** What a lane's leader may refuse a topic by. */
  record Limits(TopicThrottle throttle, Rations keys, Rations topics) {}

  /**
   * An entry's body, and the answers that become true if it commits.
   *
   * @param outcomes a list for each parcel
   */
  record Batch(int eventCount, byte[] body, List<List<Outcome>> outcomes) {}

  /** A topic's part of the batch. */
  private static final class Series {
    final Topic topic;
    final List<Numbered> events = new ArrayList<>(1);

    /** Those of the events before the last, which most topics do not have. */
    @Nullable Map<String, Long> earlierKeys;

    /** Where the topic's drafts start in the parcel being numbered. */
    int firstPlace = END;

    int lastPlace;

    Series(Topic topic) {
      this.topic = topic;
    }

    void add(Numbered event) {
      if (!events.isEmpty() && events.getLast().key() instanceof byte[] key) {
        if (earlierKeys == null) earlierKeys = new HashMap<>();
        earlierKeys.put(new String(key, ISO_8859_1), events.getLast().seq());
      }
      events.add(event);
    }

    @Nullable Long seqOf(byte[] key) {
      if (events.isEmpty()) return null;
      if (Arrays.equals(key, events.getLast().key())) return events.getLast().seq();
      return earlierKeys == null ? null : earlierKeys.get(new String(key, ISO_8859_1));
    }

    void keepOnly(int count) {
      var refused = events.subList(count, events.size());
      for (var event : refused) {
        if (earlierKeys != null && event.key() != null) {
          earlierKeys.remove(new String(event.key(), ISO_8859_1));
        }
      }
      refused.clear();
    }
  }

  private final LaneIndex index;
  private final Epoch epoch;
  private final Limits limits;
  private final Map<Topic, Series> byTopic;

  private Numbering(LaneIndex index, Epoch epoch, Limits limits, int drafts) {
    this.index = index;
    this.epoch = epoch;
    this.limits = limits;
    this.byTopic = LinkedHashMap.newLinkedHashMap(drafts);
  }

  static Batch batchOf(List<List<Draft>> parcels, LaneIndex index, Epoch epoch, Limits limits) {
    int drafts = parcels.stream().mapToInt(List::size).sum();
    var numbering = new Numbering(index, epoch, limits, drafts);
    var outcomes = parcels.stream().map(numbering::number).toList();
    var events = new ArrayList<Numbered>(drafts);
    for (var series : numbering.byTopic.values()) series.events.forEach(events::add);
    return new Batch(
        events.size(), events.isEmpty() ? new byte[0] : index.encode(events), outcomes);
  }

  private List<Outcome> number(List<Draft> drafts) {
    var touched = new ArrayList<Series>(drafts.size());
    int[] nextPlace = new int[drafts.size()];
    for (int place = 0; place < drafts.size(); place++) {
      var series = byTopic.computeIfAbsent(drafts.get(place).topic(), Series::new);
      if (series.firstPlace == END) {
        series.firstPlace = place;
        touched.add(series);
      } else {
        nextPlace[series.lastPlace] = place;
      }
      series.lastPlace = place;
      nextPlace[place] = END;
    }
    var outcomes = new Outcome[drafts.size()];
    for (var series : touched) {
      number(series, drafts, nextPlace, outcomes);
      series.firstPlace = END;
    }
    return Arrays.asList(outcomes);
  }

  /** A request's new events for one topic are stored in order, all or none. */
  private void number(Series series, List<Draft> drafts, int[] nextPlace, Outcome[] outcomes) {
    var topic = series.topic;
    int earlierEvents = series.events.size();
    long head;
    try {
      head = earlierEvents > 0 ? series.events.getLast().seq() : index.lastSeq(topic);
    } catch (UncheckedIOException unreadable) {
      for (int at = series.firstPlace; at != END; at = nextPlace[at])
        outcomes[at] = Refused.OVERLOADED;
      return;
    }
    long seq = head;
    int newBytes = 0;
    int newKeys = 0;
    Outcome failure = limits.throttle.refusal(topic).orElse(null);
    if (head == 0 && !limits.topics.admits(topic)) failure = Refused.TOO_MANY_TOPICS;
    for (int at = series.firstPlace; at != END; at = nextPlace[at]) {
      var draft = drafts.get(at);
      var original = original(series, draft.key());
      if (original.isEmpty()) {
        seq = draft.isReset() ? Math.max(seq + 1, draft.seq().orElse(0)) : seq + 1;
        if (failure == null && draft.seq().orElse(seq) != seq) failure = new Outcome.WrongSeq(head);
        series.add(new Numbered(topic, seq, draft.key(), draft.data()));
        newBytes += Parcel.sizeBytes(draft);
        if (draft.key() != null) newKeys++;
      }
      outcomes[at] =
          new Outcome.Stored(new Cursor(epoch, original.orElse(seq)), original.isPresent());
    }
    if (failure == null && newKeys > 0 && !limits.keys.admits(topic))
      failure = Refused.TOO_MANY_KEYS;
    if (failure == null) {
      limits.throttle.charge(topic, newBytes);
      limits.keys.charge(topic, newKeys);
      if (head == 0) limits.topics.charge(topic, 1);
      return;
    }
    series.keepOnly(earlierEvents);
    for (int at = series.firstPlace; at != END; at = nextPlace[at]) {
      if (outcomes[at] instanceof Outcome.Stored stored && stored.cursor().seq() > head) {
        outcomes[at] = failure;
      }
    }
  }

  private OptionalLong original(Series series, byte @Nullable [] key) {
    if (key == null) return OptionalLong.empty();
    Long inBatch = series.seqOf(key);
    return inBatch != null ? OptionalLong.of(inBatch) : index.seqOfKey(series.topic, key);
  }
}
