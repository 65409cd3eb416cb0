package lantern.replication.publish;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.Outcome.Refused;
import lantern.base.batch.Label;
import lantern.base.log.Entry;
import lantern.base.log.LaneIndex;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import org.jspecify.annotations.Nullable;

/** Numbers the events of one entry, on a worker. */
final class Numbering {
  /** What an entry has room for, beside a dictionary. Only labels can make a batch that large. */
  private static final int MAX_BODY_BYTES = Entry.MAX_BYTES - (256 << 10);

  /** The most that an event takes in a body, with its owner's record, beside data and label. */
  private static final int FRAMING_BYTES = 96;

  /** What a lane's leader may refuse a topic by. */
  record Limits(TopicThrottle throttle, Rations keys, Rations topics, KeptRoom keptBytes) {}

  /**
   * An entry's body, and the answers that become true if it commits.
   *
   * @param outcomes a list for each proposal
   */
  record Batch(int eventCount, byte[] body, List<List<Outcome>> outcomes) {}

  /** One draft, from when its key is hashed until it has its outcome. */
  private static final class Slot {
    final Draft draft;
    final @Nullable KeyDigest key;

    /** The proposal's next draft of the same topic. */
    @Nullable Slot next;

    Outcome outcome = Refused.OVERLOADED;

    Slot(Draft draft) {
      this.draft = draft;
      this.key = draft.key() == null ? null : KeyDigest.of(draft.topic(), draft.key());
    }
  }

  /** A topic's part of the batch. */
  private static final class Series {
    final List<Numbered> events = new ArrayList<>(1);

    /** Null until it has been read. */
    @Nullable Ownership ownership;

    /** The parts that show it. Null until they have been read. */
    @Nullable List<Labeller.Part> parts;

    /** What its last event in the batch counts as among kept values. */
    int keptBytes;

    /** Its drafts in the proposal being numbered. */
    @Nullable Slot first;

    @Nullable Slot last;

    void add(Slot slot) {
      if (last == null) first = slot;
      else last.next = slot;
      last = slot;
    }
  }

  private final LaneIndex index;
  private final Epoch epoch;
  private final Limits limits;
  private final Registrar registrar;
  private final Map<Topic, Series> byTopic;
  private final Map<KeyDigest, Long> keysInBatch;
  private final Labeller labeller;
  private int bodyBytes;

  private Numbering(
      LaneIndex index, Epoch epoch, Limits limits, Registrar registrar, int topics, int keys) {
    this.index = index;
    this.epoch = epoch;
    this.limits = limits;
    this.registrar = registrar;
    this.byTopic = LinkedHashMap.newLinkedHashMap(topics);
    this.keysInBatch = HashMap.newHashMap(keys);
    this.labeller = new Labeller(index);
  }

  static Batch batchOf(
      List<List<Draft>> proposals,
      LaneIndex index,
      Epoch epoch,
      Limits limits,
      Registrar registrar) {
    var slots = new ArrayList<Slot>();
    var topics = new ArrayList<Topic>();
    var keys = new ArrayList<KeyDigest>();
    for (var proposal : proposals) {
      for (var draft : proposal) {
        var slot = new Slot(draft);
        slots.add(slot);
        topics.add(draft.topic());
        topics.add(draft.topic().ownerRecord());
        if (slot.key != null) keys.add(slot.key);
      }
    }
    index.prefetch(topics, keys);

    var numbering = new Numbering(index, epoch, limits, registrar, slots.size(), keys.size());
    var outcomes = new ArrayList<List<Outcome>>(proposals.size());
    int start = 0;
    for (var proposal : proposals) {
      outcomes.add(numbering.number(slots.subList(start, start + proposal.size())));
      start += proposal.size();
    }
    var events = new ArrayList<Numbered>(slots.size());
    numbering.byTopic.forEach(
        (topic, series) -> {
          for (var event : series.events)
            events.add(Labeller.labelled(event, requireNonNull(series.parts)));
          if (series.ownership != null) events.addAll(series.ownership.records(topic));
          if (registrar.keeps(topic)) events.addAll(registrar.recordsOf(series.events));
        });
    events.addAll(numbering.labeller.switches());
    return new Batch(
        events.size(), events.isEmpty() ? new byte[0] : index.encode(events), outcomes);
  }

  private List<Outcome> number(List<Slot> proposal) {
    var touched = new ArrayList<Series>(proposal.size());
    for (var slot : proposal) {
      if (registrar.keeps(slot.draft.topic())
          && registrar.answer(slot.draft).orElse(null) instanceof Outcome answer) {
        slot.outcome = answer;
        continue;
      }
      if (slot.draft.topic().isPart()) {
        slot.outcome = labeller.answer(slot.draft, epoch, limits.topics);
        continue;
      }
      var series = byTopic.computeIfAbsent(slot.draft.topic(), _ -> new Series());
      if (series.first == null) touched.add(series);
      series.add(slot);
    }
    for (var series : touched) {
      try {
        number(requireNonNull(series.first), series);
      } catch (UncheckedIOException unreadable) {
        // The disk could not give the topic's head, so its drafts stay refused.
      }
      series.first = series.last = null;
    }
    var outcomes = new ArrayList<Outcome>(proposal.size());
    for (var slot : proposal) outcomes.add(slot.outcome);
    return outcomes;
  }

  /** A request's new events for one topic are stored in order, all or none. */
  private void number(Slot first, Series series) {
    var events = series.events;
    var topic = first.draft.topic();
    int earlierEvents = events.size();
    long head = events.isEmpty() ? index.lastSeq(topic) : events.getLast().seq();
    var before = series.ownership;
    if (before == null) before = Ownership.ofStored(index.lastSeq(topic.ownerRecord()));
    var ownership = before;
    if (series.parts == null) series.parts = labeller.showing(topic);
    int framingBytes = FRAMING_BYTES + (series.parts.isEmpty() ? 0 : Label.maxBytes(topic));
    int moreBodyBytes = 0;
    long seq = head;
    int newBytes = 0;
    int newKeys = 0;
    int keptBytes = 0;
    Outcome failure = limits.throttle.refusal(topic).orElse(null);
    boolean isClaim = before.owner().isNone() && !first.draft.writer().isNone();
    if ((head == 0 || isClaim) && !limits.topics.admits(topic)) failure = Refused.TOO_MANY_TOPICS;
    for (var slot = first; slot != null; slot = slot.next) {
      var draft = slot.draft;
      var original = original(slot.key);
      if (original.isEmpty()) {
        boolean skips = draft.isReset() && draft.seq().orElse(0) > seq + 1;
        seq = skips ? draft.seq().getAsLong() : seq + 1;
        if (failure == null && !ownership.admits(draft)) failure = new Outcome.Owned(head);
        if (failure == null && skips && !draft.maySkip()) failure = Refused.MAY_NOT_SKIP;
        if (failure == null && draft.seq().orElse(seq) != seq) failure = new Outcome.WrongSeq(head);
        events.add(new Numbered(topic, seq, slot.key, draft.data(), draft.keepSeconds()));
        keptBytes = draft.keptBytes();
        ownership = ownership.after(draft, seq);
        newBytes += draft.sizeBytes();
        moreBodyBytes += framingBytes + draft.data().length;
        if (slot.key != null && keysInBatch.put(slot.key, seq) == null) newKeys++;
      }
      slot.outcome =
          new Outcome.Stored(new Cursor(epoch, original.orElse(seq)), original.isPresent());
    }
    if (failure == null && bodyBytes + moreBodyBytes > MAX_BODY_BYTES) failure = Refused.OVERLOADED;
    if (failure == null && newKeys > 0 && !limits.keys.admits(topic))
      failure = Refused.TOO_MANY_KEYS;
    // A value that replaces one as large takes no more room, so it is stored however full that is.
    int moreKeptBytes =
        keptBytes == 0
            ? 0
            : keptBytes - (earlierEvents > 0 ? series.keptBytes : index.keptBytes(topic));
    if (failure == null && moreKeptBytes > 0 && !limits.keptBytes.admits(topic))
      failure = Refused.TOO_MANY_KEPT_VALUES;
    if (failure instanceof Outcome.WrongSeq) ownership = before.afterWrongSeq(first.draft, head);
    else if (failure != null) ownership = before;
    if (isClaim && !ownership.equals(before)) limits.topics.charge(topic, Ownership.HEADS);
    if (ownership.claimedAfterSeq() > before.claimedAfterSeq()) {
      limits.topics.charge(topic, Ownership.HEADS);
      bodyBytes += FRAMING_BYTES;
    }
    series.ownership = ownership;
    if (failure == null) {
      bodyBytes += moreBodyBytes;
      limits.throttle.charge(topic, newBytes);
      limits.keys.charge(topic, newKeys);
      limits.keptBytes.charge(topic, moreKeptBytes);
      if (seq > head) series.keptBytes = keptBytes;
      if (head == 0) limits.topics.charge(topic, 1);
      return;
    }
    while (events.size() > earlierEvents) keysInBatch.remove(events.removeLast().key());
    for (var slot = first; slot != null; slot = slot.next) {
      if (slot.outcome instanceof Outcome.Stored stored && stored.cursor().seq() > head) {
        slot.outcome = failure;
      }
    }
  }

  private OptionalLong original(@Nullable KeyDigest key) {
    if (key == null) return OptionalLong.empty();
    return keysInBatch.get(key) instanceof Long seq ? OptionalLong.of(seq) : index.seqOfKey(key);
  }
}
