package lantern.slices.consume;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.base.cluster.Invariants.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics.Page;
import lantern.base.topic.Topics.Read;
import lantern.slices.message.SliceMessage;
import org.jspecify.annotations.Nullable;

/**
 * Answers a gateway's reads as a replica would. Clients that replay the same stretch of a topic
 * share one page of it, but each is judged by its own cursor and by when that arrived.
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

  /** A replica has been asked for it. Like {@link Kept}, it equals only itself. */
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

  private final Mirror mirror;
  private final PageRequests requests;
  private final long maxKeptBytes;
  private final Map<Topic, TopicReads> topics = new HashMap<>();

  /** The oldest first. */
  private final ArrayDeque<Kept> kept = new ArrayDeque<>();

  private long keptBytes;
  private long nowNanos;

  SharedReads(Mirror mirror, PageRequests requests, long maxKeptBytes) {
    this.maxKeptBytes = maxKeptBytes;
    this.mirror = mirror;
    this.requests = requests;
  }

  void read(Read read, Consumer<Page> answer, long nowNanos) {
    this.nowNanos = nowNanos;
    serve(new Reader(read.arrivedNanos().isEmpty() ? read.arrivedAt(nowNanos) : read, answer));
  }

  boolean isReading(Topic topic) {
    return topics.containsKey(topic);
  }

  void dropOldPages(long nowNanos) {
    this.nowNanos = nowNanos;
    while (!kept.isEmpty()
        && (keptBytes > maxKeptBytes || nowNanos - kept.getFirst().sinceNanos > KEEP_NANOS)) {
      var oldest = kept.removeFirst();
      if (oldest.page != null) keptBytes -= oldest.page.heapBytes();
      oldest.page = null;
      end(oldest);
    }
  }

  private void serve(Reader reader) {
    var known = mirror.known(reader.read.topic());
    if (known == null) {
      reader.answer.accept(new Page.Unavailable());
      return;
    }
    known
        .answerWithoutEvents(reader.read)
        .ifPresentOrElse(reader.answer, () -> share(reader, known));
  }

  /** Answers from a page that is kept, or else waits for one that is coming, or asks for one. */
  private void share(Reader reader, KnownHead known) {
    var reads = topics.computeIfAbsent(reader.read.topic(), _ -> new TopicReads());
    Coming likely = null;
    int waiting = 1;
    for (var stretch : reads.open) {
      switch (stretch) {
        case Kept it -> {
          if (it.page != null
              && has(it.read, it.page.events().size(), reader)
              && known.update(it.page) instanceof Page.Events page) {
            reader.answer.accept(slice(page, reader.read));
            return;
          }
        }
        case Coming it -> {
          waiting += it.readers.size();
          if (has(it.read, NEAR_EVENTS, reader)) likely = it;
        }
      }
    }
    reads.isCrowded |= waiting >= CROWD;
    (likely == null ? ask(reader.read, known, reads) : likely).readers.add(reader);
  }

  private Coming ask(Read first, KnownHead known, TopicReads reads) {
    int sharedBytes = Math.max(first.maxBytes(), SHARED_PAGE_BYTES);
    var read =
        reads.isCrowded ? first.withLimits(SliceMessage.PAGE_MAX_EVENTS, sharedBytes) : first;
    var stretch = new Coming(read, known);
    begin(stretch, reads);
    requests.add(read, page -> take(stretch, page, reads));
    return stretch;
  }

  private void take(Coming stretch, Page theirs, TopicReads reads) {
    reads.open.remove(stretch);
    var known = mirror.known(stretch.read.topic());
    var page = known == null ? new Page.Unavailable() : known.update(theirs);
    switch (page) {
      case Page.Events events when !events.events().isEmpty() -> deal(stretch, events, reads);
      case Page.Events _, Page.Unavailable _ -> {
        // A page that the stream has overtaken is asked for again. Otherwise that would only spin.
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
    for (var reader : stretch.readers) {
      if (has(stretch.read, page.events().size(), reader)) {
        reader.answer.accept(slice(page, reader.read));
      } else {
        serve(reader);
      }
    }
    if (!reads.isCrowded) return;
    kept.add(new Kept(stretch.read, page, nowNanos));
    begin(kept.getLast(), reads);
    keptBytes += page.heapBytes();
    dropOldPages(nowNanos);
  }

  private static void begin(Stretch stretch, TopicReads reads) {
    if (reads.open.size() == MAX_STRETCHES_PER_TOPIC) reads.open.removeFirst();
    reads.open.add(stretch);
    reads.stretches++;
  }

  private void end(Stretch stretch) {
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
        && offset < events
        && reader.read.after().epoch().equals(read.after().epoch())
        && (reader.read.underWay() || isVouchedFor);
  }

  /** A later cursor, an earlier arrival or a replay under way may escape another's reset. */
  private static boolean faresNoBetter(Read read, Read reset) {
    return read.after().equals(reset.after())
        && (reset.underWay() || (!read.underWay() && nanosBetween(reset, read) >= 0));
  }

  private static long nanosBetween(Read first, Read second) {
    return second.arrivedNanos().orElseThrow() - first.arrivedNanos().orElseThrow();
  }

  /** As much as the read allows, and at least one event. */
  private static Page slice(Page.Events page, Read read) {
    var events = page.events();
    int from = (int) (read.after().seq() + 1 - events.getFirst().seq());
    int maxBytes = PageRequests.mostBytes(read);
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
