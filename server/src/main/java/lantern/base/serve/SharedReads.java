package lantern.base.serve;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.base.cluster.Invariants.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;
import org.jspecify.annotations.Nullable;

/**
 * Answers the reads of one source. Clients that replay the same stretch of a topic share one page
 * of it, but each is judged by its own cursor and by when that arrived.
 *
 * <p>Safe on any thread. The lock is never held across a call to the source or to a reader.
 */
final class SharedReads {
  private static final long KEEP_NANOS = SECONDS.toNanos(2);

  /** A cursor that had not expired vouches for later ones that arrive up to this long after it. */
  private static final long VOUCH_NANOS = SECONDS.toNanos(1);

  /** A read waits for a page that starts at most this far before its cursor. */
  private static final int NEAR_EVENTS = 64;

  private static final int CROWD = 8;
  private static final int SHARED_PAGE_BYTES = 128 << 10;
  private static final int MAX_STRETCHES_PER_TOPIC = 64;

  /** The read says when its cursor arrived. */
  private record Reader(Read read, Consumer<Page> answer) {}

  /** A page of a topic, from one reader's cursor on. */
  private sealed interface Stretch {
    Read read();
  }

  /** The source has been asked for it. Like {@link Kept}, it equals only itself. */
  private static final class Coming implements Stretch {
    final Read read;
    final KnownHead knownWhenAsked;
    final List<Reader> readers = new ArrayList<>(1);

    Coming(Read read, KnownHead knownWhenAsked) {
      this.read = read;
      this.knownWhenAsked = knownWhenAsked;
    }

    @Override
    public Read read() {
      return read;
    }
  }

  /** It has come, and a crowd may yet want it. */
  private static final class Kept implements Stretch {
    final Read read;
    final long sinceNanos;

    /** Null once dropped: in the old generation, even a dead holder would keep the page alive. */
    Page.@Nullable Events page;

    Kept(Read read, Page.Events page, long sinceNanos) {
      this.read = read;
      this.page = page;
      this.sinceNanos = sinceNanos;
    }

    @Override
    public Read read() {
      return read;
    }
  }

  /** All that is under way for one topic. */
  private static final class TopicReads {
    /** Those that a new reader may use, the oldest first. */
    final ArrayDeque<Stretch> open = new ArrayDeque<>(2);

    /** Includes those that newer ones have pushed out of {@link #open}. */
    int stretches;

    /** A crowd has waited for it. Keeping the pages of other topics would be waste. */
    boolean isCrowded;
  }

  private final TopicSource source;
  private final LongSupplier nanoTime;
  private final Map<Topic, TopicReads> topics = new HashMap<>();

  /** The oldest first. */
  private final ArrayDeque<Kept> kept = new ArrayDeque<>();

  private long keptBytes;

  SharedReads(TopicSource source, LongSupplier nanoTime) {
    this.source = source;
    this.nanoTime = nanoTime;
  }

  void read(Read read, Consumer<Page> answer) {
    var timed = read.arrivedNanos().isEmpty() ? read.arrivedAt(nanoTime.getAsLong()) : read;
    Runnable serve = () -> serve(new Reader(timed, answer));
    if (source.fetch(read.topic(), serve)) serve.run();
  }

  private void serve(Reader reader) {
    var known = source.known(reader.read.topic()).orElse(null);
    if (known == null) {
      reader.answer.accept(new Page.Unavailable());
      return;
    }
    known
        .answerWithoutEvents(reader.read)
        .ifPresentOrElse(reader.answer, () -> share(reader, known).run());
  }

  /**
   * Finds a page that is kept, or else waits for one that is coming, or asks for one. Returns what
   * is left to do without the lock.
   */
  private synchronized Runnable share(Reader reader, KnownHead known) {
    dropOldPages();
    var reads = topics.computeIfAbsent(reader.read.topic(), _ -> new TopicReads());
    Coming likely = null;
    int waiting = 1;
    for (var stretch : reads.open) {
      switch (stretch) {
        case Kept it -> {
          if (it.page != null
              && has(it.read, it.page.events().size(), reader)
              && known.update(it.page) instanceof Page.Events page) {
            return () -> reader.answer.accept(slice(page, reader.read));
          }
        }
        case Coming it -> {
          waiting += it.readers.size();
          if (has(it.read, NEAR_EVENTS, reader)) likely = it;
        }
      }
    }
    reads.isCrowded |= waiting >= CROWD;
    if (likely == null) return ask(reader, known, reads);
    likely.readers.add(reader);
    return () -> {};
  }

  private Runnable ask(Reader first, KnownHead known, TopicReads reads) {
    int sharedBytes = Math.max(first.read.maxBytes(), SHARED_PAGE_BYTES);
    var read =
        reads.isCrowded
            ? first.read.withLimits(TopicSource.PAGE_MAX_EVENTS, sharedBytes)
            : first.read;
    var stretch = new Coming(read, known);
    stretch.readers.add(first);
    begin(stretch, reads);
    return () -> source.read(read, page -> take(stretch, page, reads));
  }

  private void take(Coming stretch, Page theirs, TopicReads reads) {
    // First, so that the head is no older than any that its readers were judged by.
    synchronized (this) {
      reads.open.remove(stretch);
    }
    var known = source.known(stretch.read.topic()).orElse(null);
    var page = known == null ? new Page.Unavailable() : known.update(theirs);
    switch (page) {
      case Page.Events events when !events.events().isEmpty() -> deal(stretch, events, reads);
      case Page.Events _, Page.Unavailable _ -> {
        // A page that the source has overtaken is asked for again. Otherwise that would only spin.
        boolean wasOvertaken = known != null && !known.continues(stretch.knownWhenAsked.head());
        for (var reader : stretch.readers) {
          if (wasOvertaken) serve(reader);
          else reader.answer.accept(new Page.Unavailable());
        }
      }
      case Page.Expired _, Page.Requested _, Page.OtherEpoch _ -> {
        for (var reader : stretch.readers) {
          if (faresNoBetter(reader.read, stretch.read)) reader.answer.accept(page);
          else serve(reader);
        }
      }
    }
    end(stretch);
  }

  private void deal(Coming stretch, Page.Events page, TopicReads reads) {
    check(
        page.events().getFirst().seq() == stretch.read.after().seq() + 1,
        "a page starts at its cursor");
    keepIfCrowded(stretch, page, reads);
    for (var reader : stretch.readers) {
      if (has(stretch.read, page.events().size(), reader)) {
        reader.answer.accept(slice(page, reader.read));
      } else {
        serve(reader);
      }
    }
  }

  private synchronized void keepIfCrowded(Coming stretch, Page.Events page, TopicReads reads) {
    if (!reads.isCrowded) return;
    kept.add(new Kept(stretch.read, page, nanoTime.getAsLong()));
    begin(kept.getLast(), reads);
    keptBytes += page.heapBytes();
    dropOldPages();
  }

  private void dropOldPages() {
    while (!kept.isEmpty()
        && (keptBytes > source.keptBytes()
            || nanoTime.getAsLong() - kept.getFirst().sinceNanos > KEEP_NANOS)) {
      var oldest = kept.removeFirst();
      if (oldest.page != null) keptBytes -= oldest.page.heapBytes();
      oldest.page = null;
      end(oldest);
    }
  }

  private static void begin(Stretch stretch, TopicReads reads) {
    if (reads.open.size() == MAX_STRETCHES_PER_TOPIC) reads.open.removeFirst();
    reads.open.add(stretch);
    reads.stretches++;
  }

  private synchronized void end(Stretch stretch) {
    topics.computeIfPresent(
        stretch.read().topic(),
        (_, reads) -> {
          reads.open.remove(stretch);
          return --reads.stretches == 0 ? null : reads;
        });
  }

  /** Whether so many events from that read's cursor on have the next one that a reader may get. */
  private static boolean has(Read read, int events, Reader reader) {
    long offset = reader.read.after().seq() - read.after().seq();
    boolean isVouchedFor = !read.underWay() && nanosBetween(read, reader.read) < VOUCH_NANOS;
    return offset >= 0
        && read.takesKept() == reader.read.takesKept()
        && (read.wantsTimes() || !reader.read.wantsTimes())
        && offset < events
        && reader.read.after().epoch().equals(read.after().epoch())
        && (reader.read.underWay() || isVouchedFor);
  }

  /** A later cursor, an earlier arrival or a replay under way may escape another's reset. */
  private static boolean faresNoBetter(Read read, Read reset) {
    return read.after().equals(reset.after())
        && read.takesKept() == reset.takesKept()
        && (reset.underWay() || (!read.underWay() && nanosBetween(reset, read) >= 0));
  }

  private static long nanosBetween(Read first, Read second) {
    return second.arrivedNanos().orElseThrow() - first.arrivedNanos().orElseThrow();
  }

  /** As much as the read allows, and at least one event. */
  private static Page slice(Page.Events page, Read read) {
    var events = page.events();
    int from = (int) (read.after().seq() + 1 - events.getFirst().seq());
    int maxBytes = TopicSource.mostBytes(read);
    int to = from;
    for (long bytes = 0; to < events.size() && to - from < read.maxEvents(); to++) {
      bytes += events.get(to).data().length;
      if (bytes > maxBytes && to > from) break;
    }
    List<TopicEvent> part =
        to - from == events.size() ? events : List.copyOf(events.subList(from, to));
    return new Page.Events(part, page.head());
  }
}
