package lantern.publish;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import lantern.log.LaneIndex;
import lantern.log.LaneIndex.Numbered;
import lantern.topic.Cursor;
import lantern.topic.Epoch;
import lantern.topic.Topic;

/** Numbers the events of one entry, and holds the answers that become true if it commits. */
final class Numbering {
  private record Key(Topic topic, String key) {
    Key(Topic topic, byte[] key) {
      this(topic, new String(key, ISO_8859_1));
    }
  }

  private record Verdict(Parcel parcel, Outcome[] outcomes) {}

  private final LaneIndex index;
  private final Epoch epoch;
  private final TopicThrottle throttle;
  private final Map<Topic, Long> heads = new HashMap<>();
  private final Map<Key, Long> keys = new HashMap<>();
  private final List<Numbered> events = new ArrayList<>();
  private final List<Verdict> verdicts = new ArrayList<>();
  private long sizeBytes;

  Numbering(LaneIndex index, Epoch epoch, TopicThrottle throttle) {
    this.index = index;
    this.epoch = epoch;
    this.throttle = throttle;
  }

  void add(Parcel parcel) {
    var byTopic = new LinkedHashMap<Topic, List<Integer>>();
    for (int i = 0; i < parcel.drafts.size(); i++) {
      byTopic.computeIfAbsent(parcel.drafts.get(i).topic(), _ -> new ArrayList<>(1)).add(i);
    }
    var verdict = new Verdict(parcel, new Outcome[parcel.drafts.size()]);
    byTopic.forEach((topic, places) -> number(topic, places, verdict));
    verdicts.add(verdict);
  }

  /** A request's new events for one topic are stored in order, all or none. */
  private void number(Topic topic, List<Integer> places, Verdict verdict) {
    Long inBatch = heads.get(topic);
    long head = inBatch != null ? inBatch : index.lastSeq(topic);
    long seq = head;
    int firstNew = events.size();
    int newBytes = 0;
    Outcome failure = throttle.refusal(topic).orElse(null);
    if (head == 0 && !index.hasRoomForTopics()) failure = Outcome.Refused.TOO_MANY_TOPICS;
    for (int place : places) {
      var draft = verdict.parcel.drafts.get(place);
      var original = original(draft);
      if (original.isEmpty()) {
        seq = draft.isReset() ? Math.max(seq + 1, draft.seq().orElse(0)) : seq + 1;
        if (failure == null && draft.seq().orElse(seq) != seq) failure = new Outcome.WrongSeq(head);
        if (failure == null && draft.key() != null && !index.hasRoomForKeys())
          failure = Outcome.Refused.OVERLOADED;
        if (draft.key() != null) keys.put(new Key(topic, draft.key()), seq);
        events.add(new Numbered(topic, seq, draft.key(), draft.data()));
        newBytes += Parcel.sizeBytes(draft);
      }
      var cursor = new Cursor(epoch, original.orElse(seq));
      verdict.outcomes[place] = new Outcome.Stored(cursor, original.isPresent());
    }
    if (failure == null) {
      heads.put(topic, seq);
      throttle.charge(topic, newBytes);
      sizeBytes += newBytes;
      return;
    }
    withdraw(events.subList(firstNew, events.size()));
    for (int place : places) {
      if (verdict.outcomes[place] instanceof Outcome.Stored stored
          && stored.cursor().seq() > head) {
        verdict.outcomes[place] = failure;
      }
    }
  }

  private OptionalLong original(Draft draft) {
    if (draft.key() == null) return OptionalLong.empty();
    Long inBatch = keys.get(new Key(draft.topic(), draft.key()));
    return inBatch != null ? OptionalLong.of(inBatch) : index.seqOfKey(draft.topic(), draft.key());
  }

  private void withdraw(List<Numbered> refused) {
    for (var event : refused) {
      if (event.key() != null) keys.remove(new Key(event.topic(), event.key()));
    }
    refused.clear();
  }

  List<Numbered> events() {
    return events;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  List<Parcel> parcels() {
    return verdicts.stream().map(Verdict::parcel).toList();
  }

  void committed() {
    verdicts.forEach(verdict -> verdict.parcel.answer(Arrays.asList(verdict.outcomes)));
  }
}
