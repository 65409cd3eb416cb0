package lantern.storage.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lantern.base.batch.Batch;
import lantern.base.batch.Dictionary;
import lantern.base.batch.TopicDigest;
import lantern.base.batch.Unpacker;
import lantern.base.log.Entry;
import lantern.base.topic.Keep;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.TopicEvent;
import org.jspecify.annotations.Nullable;

/**
 * What the end of a log will add to its lane's history. A leader's next batch looks here first, so
 * it gets the same answers whether or not those entries are applied meanwhile. It is read from the
 * entries themselves, so there is nothing to undo if they never commit.
 */
final class Unapplied {
  static final Unapplied NONE = new Unapplied(List.of());

  /** What one entry adds. */
  private static final class Addition {
    final Entry entry;
    final long timeMillis;
    final Map<TopicDigest, Long> heads;
    final Map<KeyDigest, Long> keys;
    final Map<TopicDigest, Batch.KeptEvent> kept = new HashMap<>();
    final Map<Character, Long> keptBytesByProject = new HashMap<>();
    final @Nullable Dictionary dictionary;

    Addition(Entry entry) {
      var batch = Batch.ofCommitted(entry);
      this.entry = entry;
      this.timeMillis = batch.timeMillis();
      this.heads = HashMap.newHashMap(batch.groups().size());
      this.keys = HashMap.newHashMap(entry.eventCount());
      this.dictionary = batch.carriesDictionary() ? dictionaryIn(entry) : null;
      for (var group : batch.groups()) heads.merge(group.topic(), group.lastSeq(), Math::max);
      for (var key : batch.keys()) keys.put(key.digest(), key.seq());
      for (var value : batch.kept()) {
        kept.put(value.topic(), value);
        keptBytesByProject.merge(value.projectTag(), (long) costOf(value), Long::sum);
      }
    }

    private static Dictionary dictionaryIn(Entry carrier) {
      try (var unpacker = new Unpacker()) {
        return unpacker.dictionaryIn(carrier);
      }
    }
  }

  /** Newest first. */
  private final List<Addition> additions;

  private Unapplied(List<Addition> additions) {
    this.additions = additions;
  }

  /** That of these entries. It reads only those that this one lacks. */
  Unapplied movedTo(List<Entry> entries) {
    var next = new ArrayList<Addition>();
    for (var entry : entries.reversed()) {
      if (entry.kind() != Entry.Kind.BATCH) continue;
      var known = additions.stream().filter(it -> it.entry.logId().equals(entry.logId()));
      next.add(known.findAny().orElseGet(() -> new Addition(entry)));
    }
    return next.isEmpty() ? NONE : new Unapplied(next);
  }

  /** The topic's last number, or 0 if it has no event here. */
  long lastSeq(TopicDigest topic) {
    for (var addition : additions) if (addition.heads.get(topic) instanceof Long seq) return seq;
    return 0;
  }

  /** The number stored under the key, or 0. */
  long seqOf(KeyDigest key) {
    for (var addition : additions) if (addition.keys.get(key) instanceof Long seq) return seq;
    return 0;
  }

  /** What the topic's last event here counts as among kept values, or 0. */
  int keptBytes(TopicDigest topic) {
    long seq = lastSeq(topic);
    for (var addition : additions) {
      if (addition.kept.get(topic) instanceof Batch.KeptEvent value && value.seq() == seq)
        return costOf(value);
    }
    return 0;
  }

  /** At most what the kept values gain. Those that they replace are not taken off. */
  long keptBytes() {
    return additions.stream()
        .flatMap(it -> it.keptBytesByProject.values().stream())
        .mapToLong(Long::longValue)
        .sum();
  }

  /** The same for one project. */
  long keptBytesOf(String project) {
    char tag = Keep.tagOf(project);
    return additions.stream().mapToLong(it -> it.keptBytesByProject.getOrDefault(tag, 0L)).sum();
  }

  /** The newest that a batch here carries. */
  @Nullable Dictionary dictionary() {
    for (var addition : additions) if (addition.dictionary != null) return addition.dictionary;
    return null;
  }

  /** The newest batch here, unless that entry is later. */
  Entry lastOr(Entry applied) {
    boolean isLater =
        !additions.isEmpty() && additions.getFirst().entry.position() > applied.position();
    return isLater ? additions.getFirst().entry : applied;
  }

  /** That of the newest batch, or {@link TopicEvent#NO_TIME}. */
  long timeMillis() {
    return additions.isEmpty() ? TopicEvent.NO_TIME : additions.getFirst().timeMillis;
  }

  private static int costOf(Batch.KeptEvent value) {
    return Keep.costBytes(value.data().length);
  }
}
