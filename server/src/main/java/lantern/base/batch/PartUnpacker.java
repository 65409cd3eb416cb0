package lantern.base.batch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;
import lantern.base.peer.WireReader;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Page.Part;
import lantern.base.topic.Topics.Read;
import org.jspecify.annotations.Nullable;

/** Decompresses events that have left their batch. It belongs to one thread. */
public final class PartUnpacker {
  /** Each has some 100 KiB of native memory. A busy lane needs one, or two for a while. */
  private static final int MAX_DICTIONARIES = 128;

  private final Unpacker unpacker = new Unpacker();

  /** By the array's identity, the longest unused first. */
  private final SequencedMap<Object, Dictionary> dictionaries =
      new LinkedHashMap<>(16, 0.75f, true);

  /**
   * Gives a part's events from {@code fromSeq} on, for as long as {@code wantsMore} says so. A
   * reset is an event with no data.
   *
   * @param firstSeq the number of the part's first event
   */
  public void unpack(
      Part part, Topic topic, long firstSeq, long fromSeq, Predicate<TopicEvent> wantsMore) {
    long lastSeq = firstSeq + part.count() - 1;
    if (lastSeq < fromSeq) return;
    var blobs = ByteBuffer.wrap(part.blobs());
    for (long seq = firstSeq; seq <= lastSeq; seq++) {
      byte[] data = next(blobs, part, topic, seq >= fromSeq);
      if (data != null && !wantsMore.test(new TopicEvent(topic, seq, data))) return;
    }
  }

  /** A part has no checksum, and comes from another process. */
  private byte @Nullable [] next(ByteBuffer blobs, Part part, Topic topic, boolean isWanted) {
    try {
      var label = Label.take(blobs);
      var blob = Batch.blob(blobs);
      if (!isWanted) return null;
      byte[] data =
          unpacker.expand(blob, part.dictionary() instanceof byte[] it ? dictionaryOf(it) : null);
      return label == null ? data : label.wrap(topic, data);
    } catch (RuntimeException damage) {
      throw new WireReader.Malformed("events cannot be unpacked: " + damage);
    }
  }

  /** As many of the page's events as the read allows, and at least one if it has any. */
  public Page.Events unpack(Page.Packed page, Read read) {
    var events = new ArrayList<TopicEvent>();
    long[] bytes = {0};
    Predicate<TopicEvent> wantsMore =
        event -> {
          bytes[0] += event.data().length;
          if (events.isEmpty() || bytes[0] <= read.maxBytes()) events.add(event);
          return bytes[0] < read.maxBytes() && events.size() < read.maxEvents();
        };
    long firstSeq = page.firstSeq();
    for (var part : page.parts()) {
      unpack(part, read.topic(), firstSeq, read.after().seq() + 1, wantsMore);
      if (bytes[0] >= read.maxBytes() || events.size() == read.maxEvents()) break;
      firstSeq += part.count();
    }
    int next = 0;
    for (var time : page.times()) {
      for (; next < events.size() && events.get(next).seq() <= time.throughSeq(); next++) {
        events.set(next, events.get(next).at(time.timeMillis()));
      }
    }
    return new Page.Events(events, page.head());
  }

  private Dictionary dictionaryOf(byte[] bytes) {
    var dictionary = dictionaries.computeIfAbsent(bytes, _ -> unpacker.dictionaryOf(bytes));
    if (dictionaries.size() > MAX_DICTIONARIES) dictionaries.pollFirstEntry().getValue().close();
    return dictionary;
  }
}
