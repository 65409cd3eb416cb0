package lantern.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.partitioningBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import lantern.base.admission.Draft;
import lantern.base.batch.Batch;
import lantern.base.batch.Dictionary;
import lantern.base.batch.TopicDigest;
import lantern.base.batch.Unpacker;
import lantern.base.log.Entry;
import lantern.base.topic.KeyDigest;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Writer;

/** Every entry that a world has written, and the events in it. */
final class Batches implements AutoCloseable {
  private static final String RESET = "reset ";

  /**
   * @param shown the events of feeds' parts
   */
  private record Written(Entry entry, List<TopicEvent> events, List<TopicEvent> shown) {}

  private final Map<TopicDigest, Topic> topics = new HashMap<>();
  private final Map<TopicDigest, Topic> byOwnerRecord = new HashMap<>();
  private final Map<Long, Written> byChain = new HashMap<>();
  private final Map<Long, Dictionary> dictionaries = new HashMap<>();

  /** By a batch's chain, the entry that has its dictionary. */
  private final Map<Long, Entry> carriers = new HashMap<>();

  private final Unpacker unpacker = new Unpacker();

  /** Each attempt has its own data, so the data names it. */
  static String name(byte[] data) {
    return new String(data, ISO_8859_1);
  }

  /** A reset has no data, so each has a key of its own. */
  static String name(Draft draft) {
    return draft.isReset() ? RESET + KeyDigest.of(draft.topic(), draft.key()) : name(draft.data());
  }

  static boolean isReset(String name) {
    return name.startsWith(RESET);
  }

  /** Batches hold only digests. */
  void learn(Topic topic) {
    topics.put(TopicDigest.of(topic), topic);
    if (!topic.isPart()) byOwnerRecord.put(TopicDigest.of(topic.ownerRecord()), topic);
  }

  /** Whether it is new. */
  boolean add(Entry entry) {
    if (byChain.containsKey(entry.chain())) return false;
    var all = decode(entry).stream().collect(partitioningBy(it -> it.topic().isPart()));
    byChain.put(entry.chain(), new Written(entry, all.get(false), all.get(true)));
    return true;
  }

  /** An entry and those before it, oldest first, as far back as they pass a test. */
  List<Entry> endingWith(Entry last, Predicate<Entry> isWanted) {
    var entries = new ArrayList<Entry>();
    for (var next = last; isWanted.test(next); next = byChain.get(next.previousChain()).entry) {
      entries.add(next);
      if (next.position() == 1) break;
    }
    return entries.reversed();
  }

  List<TopicEvent> eventsOf(Entry entry) {
    return byChain.get(entry.chain()).events;
  }

  /** Those of feeds' parts. A switch has no data. */
  List<TopicEvent> shownIn(Entry entry) {
    return byChain.get(entry.chain()).shown;
  }

  /** The owners that an entry records. */
  Map<Topic, Writer> ownersIn(Entry entry) {
    var owners = new HashMap<Topic, Writer>();
    for (var group : Batch.parse(entry).map(Batch::groups).orElse(List.of())) {
      var topic = byOwnerRecord.get(group.topic());
      if (topic != null) owners.put(topic, new Writer((int) group.firstSeq()));
    }
    return owners;
  }

  @Override
  public void close() {
    dictionaries.values().forEach(Dictionary::close);
    unpacker.close();
  }

  private List<TopicEvent> decode(Entry entry) {
    if (entry.kind() != Entry.Kind.BATCH) return List.of();
    var batch = Batch.ofCommitted(entry);
    var dictionary = batch.dictionaryPosition() == 0 ? null : dictionaryOf(entry, batch);
    var events = new ArrayList<TopicEvent>();
    for (var group : batch.groups()) {
      var topic = topics.get(group.topic());
      if (topic == null) continue; // A reset's second group, or an owner.
      if (batch.isReset(group) && !topic.isPart()) {
        var key = batch.bytesOf(group).position(group.offset() + 1);
        String name = RESET + new KeyDigest(key.getLong(), key.getInt());
        events.add(new TopicEvent(topic, group.firstSeq(), name.getBytes(ISO_8859_1)));
      } else {
        unpacker.unpack(batch.bytesOf(group), group, dictionary, topic, 0, events::add);
      }
    }
    events.replaceAll(event -> event.at(batch.timeMillis()));
    return events;
  }

  private Dictionary dictionaryOf(Entry entry, Batch batch) {
    var next = entry;
    while (next.position() > batch.dictionaryPosition()) {
      var shortcut = carriers.get(next.previousChain());
      boolean isSame = shortcut != null && shortcut.position() == batch.dictionaryPosition();
      next = isSame ? shortcut : byChain.get(next.previousChain()).entry;
    }
    var carrier = next;
    carriers.put(entry.chain(), carrier);
    return dictionaries.computeIfAbsent(carrier.chain(), _ -> unpacker.dictionaryIn(carrier));
  }
}
