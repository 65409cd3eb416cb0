package lantern.base.batch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;
import lantern.base.topic.Event;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Page.Part;
import lantern.base.topic.Topics.Read;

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
      Part part, Topic topic, long firstSeq, long fromSeq, Predicate<Event> wantsMore) {
    var group =
        new Batch.Group(TopicDigest.of(topic), firstSeq, part.count(), 0, part.blobs().length);
    if (group.lastSeq() < fromSeq) return;
    var dictionary = part.dictionary() instanceof byte[] bytes ? dictionaryOf(bytes) : null;
    unpacker.unpack(ByteBuffer.wrap(part.blobs()), group, dictionary, topic, fromSeq, wantsMore);
  }

  /** As many of the page's events as the read allows, and at least one if it has any. */
  public Page.Events unpack(Page.Packed page, Read read) {
    var events = new ArrayList<Event>();
    long[] bytes = {0};
    Predicate<Event> wantsMore =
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
    return new Page.Events(events, page.head());
  }

  private Dictionary dictionaryOf(byte[] bytes) {
    var dictionary = dictionaries.computeIfAbsent(bytes, _ -> new Dictionary(0, 0, bytes));
    if (dictionaries.size() > MAX_DICTIONARIES) dictionaries.pollFirstEntry().getValue().close();
    return dictionary;
  }
}
