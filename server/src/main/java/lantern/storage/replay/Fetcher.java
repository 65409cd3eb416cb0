package lantern.storage.replay;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.concurrent.atomic.LongAdder;
import lantern.base.batch.Batch;
import lantern.base.batch.BatchTime;
import lantern.base.batch.Dictionary;
import lantern.base.batch.Unpacker;
import lantern.base.log.Checksum;
import lantern.base.log.Entry;
import lantern.base.log.LaneLog;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics.Page;
import org.jspecify.annotations.Nullable;

/** Fills pages with events from the log. It belongs to one thread. */
final class Fetcher implements AutoCloseable {
  /** A guess, by which a packed page is about as large as was asked for once it is unpacked. */
  private static final int TIMES_COMPRESSED = 2;

  private final Unpacker unpacker = new Unpacker();
  private final Dictionaries dictionaries = new Dictionaries();
  private final ByteBuffer part = ByteBuffer.allocate(Batch.MAX_GROUP_BYTES);
  private final Mappings mappings;
  private final LongAdder bytesRead;

  Fetcher(Mappings mappings, LongAdder bytesRead) {
    this.mappings = mappings;
    this.bytesRead = bytesRead;
  }

  /** Answers a page whose steps have been found. */
  void fill(OpenPage page) {
    page.endAtGap();
    if (page.request.account().isPacked) pack(page);
    else unpack(page);
    if (!page.isAnswered()) page.stop(new Page.Unavailable());
  }

  @Override
  public void close() {
    dictionaries.close();
    unpacker.close();
  }

  private void unpack(OpenPage page) {
    for (var step : page.steps.reversed()) {
      var posting = step.posting();
      if (page.isAnswered()) return;
      if (page.nextSeq() > posting.group().lastSeq()) continue;
      var dictionary = dictionaryOf(page, posting);
      if (page.isAnswered() || !read(page, step, part.clear())) return;
      long timeMillis = timeOf(page, step);
      if (page.isAnswered()) return;
      unpacker.unpack(
          part.flip(),
          posting.group(),
          dictionary,
          page.request.read().topic(),
          page.nextSeq(),
          event -> page.offer(event.at(timeMillis)));
    }
  }

  /** Copies the stored bytes, in a part for each stretch that shares a dictionary. */
  private void pack(OpenPage page) {
    var steps = page.steps.reversed();
    var parts = new ArrayList<Page.Part>(1);
    var times = new ArrayList<Page.StoredAt>(0);
    int bytesLeft = page.maxBytes / TIMES_COMPRESSED;
    for (int from = 0, to = 0; to < steps.size() && (to == 0 || bytesLeft > 0); from = to) {
      var first = steps.get(from).posting();
      var dictionary = dictionaryOf(page, first);
      if (page.isAnswered()) return;
      int length = 0;
      int count = 0;
      do {
        var group = steps.get(to++).posting().group();
        length += group.length();
        count += group.count();
      } while (to < steps.size()
          && length < bytesLeft
          && steps.get(to).posting().dictionaryPosition() == first.dictionaryPosition());
      var blobs = ByteBuffer.allocate(length);
      for (var step : steps.subList(from, to)) {
        if (!read(page, step, blobs)) return;
        if (!page.request.read().wantsTimes()) continue;
        times.add(new Page.StoredAt(step.posting().group().lastSeq(), timeOf(page, step)));
        if (page.isAnswered()) return;
      }
      parts.add(
          new Page.Part(dictionary == null ? null : dictionary.bytes(), count, blobs.array()));
      bytesLeft -= length;
    }
    long firstSeq = steps.getFirst().posting().group().firstSeq();
    page.answer(new Page.Packed(firstSeq, parts, page.view.head(), times));
  }

  /** None if the read wants none or, with the page answered, if the log cannot give it. */
  private long timeOf(OpenPage page, OpenPage.Step step) {
    if (!page.request.read().wantsTimes()) return TopicEvent.NO_TIME;
    long position = step.posting().position();
    var opening = ByteBuffer.allocate(BatchTime.OPENING_BYTES);
    if (mappings.readPart(page.view.runs().log(), step.run(), position, Entry.HEADER_BYTES, opening)
        && !page.view.runs().isRetired()) {
      var time = BatchTime.ofOpening(opening.flip());
      if (time.isPresent()) return time.getAsLong();
    }
    if (entryAt(page, step.posting(), position) != null) page.stop(new Page.Unavailable());
    return TopicEvent.NO_TIME;
  }

  /** Appends a posting's bytes. False, with the page answered, if the log cannot give them. */
  private boolean read(OpenPage page, OpenPage.Step step, ByteBuffer into) {
    var posting = step.posting();
    int start = into.position();
    int length = posting.group().length();
    var log = page.view.runs().log();
    into.limit(start + length);
    bytesRead.add(length);
    if (mappings.readPart(log, step.run(), posting.position(), posting.group().offset(), into)
        && Checksum.of(into.array(), into.arrayOffset() + start, length) == posting.checksum()) {
      return true;
    }
    // Reading the whole entry tells trimming from damage, and has damage repaired.
    if (entryAt(page, posting, posting.position()) != null) page.stop(new Page.Unavailable());
    return false;
  }

  /** Null if the posting needs none or, with the page answered, if the log cannot give it. */
  private @Nullable Dictionary dictionaryOf(OpenPage page, Posting posting) {
    if (posting.dictionaryPosition() == 0) return null;
    var known = dictionaries.at(page.view.runs().identity(), posting.dictionaryPosition());
    if (known != null) return known;
    return entryAt(page, posting, posting.dictionaryPosition()) instanceof Entry carrier
        ? dictionaries.add(page.view.runs().identity(), unpacker.dictionaryIn(carrier))
        : null;
  }

  /** Null, with the page answered, if the log cannot give an entry that the posting needs. */
  private @Nullable Entry entryAt(OpenPage page, Posting posting, long position) {
    var runs = page.view.runs();
    var read = runs.log().read(position, 0);
    // A replaced lane retires its runs before the log takes a second entry of another history.
    if (runs.isRetired()) read = new LaneLog.Read.Pending();
    if (read instanceof LaneLog.Read.Entries(var entries) && !entries.isEmpty()) {
      bytesRead.add(entries.getFirst().sizeBytes());
      return entries.getFirst();
    }
    boolean hasExpired =
        read instanceof LaneLog.Read.Trimmed && posting.position() <= page.view.expiredThrough();
    page.stop(hasExpired ? new Page.Expired(page.view.head()) : new Page.Unavailable());
    return null;
  }
}
