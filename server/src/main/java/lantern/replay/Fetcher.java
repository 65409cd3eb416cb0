package lantern.replay;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.LongAdder;
import lantern.batch.Batch;
import lantern.batch.Dictionary;
import lantern.batch.Unpacker;
import lantern.log.Checksum;
import lantern.log.Entry;
import lantern.log.LaneLog;
import lantern.topic.Event;
import lantern.topic.Topics.Page;
import org.jspecify.annotations.Nullable;

/** Fills pages with events from its cache or from the log. It belongs to one thread. */
final class Fetcher implements AutoCloseable {
  private final Unpacker unpacker = new Unpacker();
  private final Dictionaries dictionaries = new Dictionaries();
  private final ByteBuffer part = ByteBuffer.allocate(Batch.MAX_GROUP_BYTES);
  private final EventCache cache = new EventCache();
  private final Mappings mappings;
  private final LongAdder bytesRead;

  Fetcher(Mappings mappings, LongAdder bytesRead) {
    this.mappings = mappings;
    this.bytesRead = bytesRead;
  }

  OpenPage open(WaitingRead request, View view) {
    return new OpenPage(request, view, cache);
  }

  /** Gives a page as many of its next events as the cache has. */
  void fillFromCache(OpenPage page) {
    while (!page.isAnswered() && cache.next(page) instanceof EventCache.Cached cached) {
      if (cached.position() > page.expiredThrough()) page.offer(cached.event());
      else page.stop(new Page.Expired(page.view.head()));
    }
  }

  /** Gives a page those of a posting's events that it still lacks. */
  void fill(OpenPage page, ReadPlan.Step step) {
    var posting = step.posting();
    fillFromCache(page);
    if (page.isAnswered() || page.nextSeq() > posting.group().lastSeq()) return;
    var dictionary = posting.dictionaryPosition() == 0 ? null : dictionaryOf(page, posting);
    var bytes = page.isAnswered() ? null : bytesOf(page, step);
    if (bytes == null) return;
    var topic = page.request.read().topic();
    unpacker.unpack(
        bytes,
        posting.group(),
        dictionary,
        topic,
        page.nextSeq(),
        event -> take(page, event, posting));
  }

  @Override
  public void close() {
    dictionaries.close();
    unpacker.close();
  }

  private boolean take(OpenPage page, Event event, Posting posting) {
    cache.put(page, event, posting.position());
    page.offer(event);
    return !page.isAnswered();
  }

  /** Null, with the page answered, if the log cannot give the posting's bytes. */
  private @Nullable ByteBuffer bytesOf(OpenPage page, ReadPlan.Step step) {
    var posting = step.posting();
    int length = posting.group().length();
    var log = page.view.runs().log();
    part.clear().limit(length);
    bytesRead.add(length);
    if (mappings.readPart(log, step.run(), posting.position(), posting.group().offset(), part)
        && Checksum.of(part.array(), 0, length) == posting.checksum()) {
      return part.flip();
    }
    // Reading the whole entry tells trimming from damage, and has damage repaired.
    if (entryAt(page, posting, posting.position()) != null) page.stop(new Page.Unavailable());
    return null;
  }

  private @Nullable Dictionary dictionaryOf(OpenPage page, Posting posting) {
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
