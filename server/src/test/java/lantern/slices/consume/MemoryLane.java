package lantern.slices.consume;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lantern.base.batch.AppliedLane;
import lantern.base.batch.Batch;
import lantern.base.batch.Packer;
import lantern.base.batch.TopicDigest;
import lantern.base.log.Entry;
import lantern.base.log.LaneIndex.Numbered;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.edge.delivery.StoredTopics;

/** One lane in memory, an entry to an event. Lanes that take the same events have the same log. */
final class MemoryLane implements AppliedLane {
  /** Answers the reads. */
  final StoredTopics stored = new StoredTopics();

  /** Entries before this position have to be loaded. */
  long inMemoryFrom;

  long damagedPosition;

  private final Packer packer = new Packer(_ -> {});
  private final List<Entry> log = new ArrayList<>();
  private final Map<TopicDigest, Long> heads = new HashMap<>();
  private final LongSupplier clock;
  private long epochBeganNanos;
  private long expiredThrough;
  private boolean isAvailable = true;

  MemoryLane(LongSupplier clock) {
    this.clock = clock;
    start();
  }

  Cursor publish(Topic topic, byte[] data) {
    var cursor = stored.publish(topic, data);
    append(new Numbered(topic, cursor.seq(), null, data));
    return cursor;
  }

  /** Each event's data is its own number. */
  void publish(Topic topic, int count) {
    for (int i = 0; i < count; i++) {
      publish(topic, Long.toString(headOf(topic).seq() + 1).getBytes(UTF_8));
    }
  }

  /** Only the log has it, so the topic cannot be read or published to afterwards. */
  void reset(Topic topic, long seq) {
    append(new Numbered(topic, seq, null, new byte[0]));
  }

  void loseHistory() {
    stored.loseHistory();
    start();
  }

  void expireAll(Topic topic) {
    stored.expireAll(topic);
    expiredThrough = log.size();
  }

  void setAvailable(boolean available) {
    stored.setAvailable(available);
    isAvailable = available;
  }

  Cursor headOf(Topic topic) {
    return stored.headOf(topic);
  }

  int reads() {
    return stored.reads();
  }

  @Override
  public Optional<Tip> tip() {
    return Optional.of(
            new Tip(log.getLast().logId(), log.getLast().term(), expiredThrough, epochBeganNanos))
        .filter(_ -> isAvailable);
  }

  @Override
  public boolean fetch(TopicDigest topic, Runnable then) {
    return true;
  }

  @Override
  public Optional<Head> head(TopicDigest topic) {
    return tip().map(tip -> new Head(heads.getOrDefault(topic, 0L), tip.id(), Epoch.NONE));
  }

  @Override
  public List<Parsed> recent(long fromPosition, int maxBytes) {
    return fromPosition < inMemoryFrom ? List.of() : read(fromPosition, maxBytes);
  }

  @Override
  public void load(long fromPosition, int maxBytes, Consumer<List<Parsed>> answer) {
    answer.accept(read(fromPosition, maxBytes));
  }

  private List<Parsed> read(long fromPosition, int maxBytes) {
    var parsed = new ArrayList<Parsed>();
    long bytes = 0;
    for (long at = fromPosition;
        at <= log.size() && at != damagedPosition && bytes < maxBytes;
        at++) {
      var entry = log.get((int) at - 1);
      parsed.add(new Parsed(entry, Batch.parse(entry).map(Batch::groups).orElse(List.of()), null));
      bytes += entry.sizeBytes();
    }
    return parsed;
  }

  private void start() {
    epochBeganNanos = clock.getAsLong();
    log.clear();
    heads.clear();
    expiredThrough = 0;
    log.add(Entry.NONE.next(Entry.Kind.NO_OP, stamp(), 0, new byte[0]));
  }

  private void append(Numbered event) {
    heads.put(TopicDigest.of(event.topic()), event.seq());
    byte[] body = packer.pack(List.of(event), null, log.getLast());
    log.add(log.getLast().next(Entry.Kind.BATCH, stamp(), 1, body));
  }

  private Entry.Stamp stamp() {
    return new Entry.Stamp(headOf(Topic.parse("any/topic").orElseThrow()).epoch(), 1, 0, 0, 0, 0);
  }
}
