package lantern.remote;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.cluster.Invariants.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import lantern.batch.PartUnpacker;
import lantern.topic.Cursor;
import lantern.topic.Event;
import lantern.topic.Topic;
import lantern.topic.Topics.Page;
import lantern.topic.Topics.Read;
import org.jspecify.annotations.Nullable;

/** A gateway's reads. Clients that replay the same stretch of a topic share one page of it. */
final class SharedReads {
  /** How long a page is kept, and how long it shows that a cursor has not expired. */
  private static final long FRESH_NANOS = SECONDS.toNanos(2);

  /** A read waits for a page that starts at most this far before its cursor. */
  private static final int NEAR_EVENTS = 64;

  private static final int CROWD = 8;
  private static final int SHARED_PAGE_BYTES = 128 << 10;
  private static final int MAX_PAGES_PER_TOPIC = 64;
  private static final int MAX_KEPT_BYTES = 8 << 20;

  private record Reader(Read read, Consumer<Page> answer, long askedAtNanos) {}

  /** The pages of one topic that are on their way, or kept. */
  private static final class Stretches {
    /** Those that a new reader may use, the oldest first. */
    final ArrayDeque<Stretch> open = new ArrayDeque<>(2);

    int alive;

    /** A crowd has waited for it. Keeping the pages of other topics would be waste. */
    boolean isShared;
  }

  private static final class Stretch {
    final Stretches of;
    final Read read;
    final long askedAtNanos;
    final List<Reader> readers = new ArrayList<>(1);
    Page.@Nullable Events page;
    long keptAtNanos;

    Stretch(Stretches of, Read read, long askedAtNanos) {
      this.of = of;
      this.read = read;
      this.askedAtNanos = askedAtNanos;
    }

    /** Whether it has the reader's next event or, until it has come, is likely to. */
    boolean suits(Reader reader) {
      long offset = reader.read.after().seq() - read.after().seq();
      boolean isVetted = !read.underWay() && reader.askedAtNanos - askedAtNanos < FRESH_NANOS;
      return offset >= 0
          && offset < (page == null ? NEAR_EVENTS : page.events().size())
          && reader.read.after().epoch().equals(read.after().epoch())
          && (reader.read.underWay() || isVetted);
    }
  }

  private final Mirror mirror;
  private final Map<Topic, Stretches> topics = new HashMap<>();
  private final ArrayDeque<Stretch> unsent = new ArrayDeque<>();
  private final Map<Long, Stretch> sent = new LinkedHashMap<>();
  private final ArrayDeque<Stretch> kept = new ArrayDeque<>();
  private long keptBytes;
  private long lastId;

  SharedReads(Mirror mirror) {
    this.mirror = mirror;
  }

  void read(Read read, Consumer<Page> answer, long nowNanos) {
    serve(new Reader(read, answer, nowNanos));
  }

  void send(Outbox<Request> outbox, long nowNanos) {
    for (Stretch stretch; (stretch = unsent.poll()) != null; ) {
      sent.put(++lastId, stretch);
      outbox.add(new Request.Read(lastId, stretch.read), nowNanos);
    }
  }

  /** Returns how many bytes it has unpacked. */
  long take(Reply.Paged reply, PartUnpacker unpacker, long nowNanos) {
    var stretch = sent.remove(reply.readId());
    if (stretch == null) return 0;
    var page =
        switch (reply.page()) {
          case Page.Packed packed -> unpacker.unpack(packed, widened(stretch.read));
          case Page plain -> plain;
        };
    var head = mirror.head(stretch.read.topic()).orElse(null);
    switch (head == null ? new Page.Unavailable() : withHead(page, head)) {
      case Page.Events events when !events.events().isEmpty() -> share(stretch, events, nowNanos);
      case Page.Events _, Page.Unavailable _ -> fail(stretch);
      case Page reset -> reset(stretch, reset);
    }
    return page.heapBytes();
  }

  /** The topic may have been reset, so earlier pages no longer answer new readers. */
  void jumped(Topic topic) {
    if (topics.get(topic) instanceof Stretches stretches) stretches.open.clear();
  }

  /** Another replica is the active one. */
  void startOver() {
    unsent.addAll(sent.values());
    sent.clear();
  }

  /** There is no replica to ask. */
  void giveUp() {
    startOver();
    while (!unsent.isEmpty()) fail(unsent.removeFirst());
  }

  boolean isReading(Topic topic) {
    return topics.containsKey(topic);
  }

  int waiting() {
    return unsent.size() + sent.size();
  }

  void dropOldPages(long nowNanos) {
    while (!kept.isEmpty()
        && (keptBytes > MAX_KEPT_BYTES || nowNanos - kept.getFirst().keptAtNanos > FRESH_NANOS)) {
      var oldest = kept.removeFirst();
      if (oldest.page != null) keptBytes -= oldest.page.heapBytes();
      end(oldest);
    }
  }

  /** The replica may be behind the one before it, in its heads or even in its epoch. */
  private static Page withHead(Page page, Cursor ours) {
    return switch (page) {
      case Page.Events(var events, var head) ->
          withLater(head, ours, it -> new Page.Events(events, it));
      case Page.Expired(var head) -> withLater(head, ours, Page.Expired::new);
      case Page.Requested(var head) -> withLater(head, ours, Page.Requested::new);
      case Page.OtherEpoch(var head) -> withLater(head, ours, Page.OtherEpoch::new);
      case Page.Unavailable _ -> page;
    };
  }

  private static Page withLater(Cursor theirs, Cursor ours, Function<Cursor, Page> page) {
    if (!theirs.epoch().equals(ours.epoch())) return new Page.Unavailable();
    return page.apply(theirs.seq() > ours.seq() ? theirs : ours);
  }

  /** Readers with later cursors may fare better. */
  private void reset(Stretch stretch, Page page) {
    end(stretch);
    for (var reader : stretch.readers) {
      boolean askedTheSame =
          reader.read.after().equals(stretch.read.after())
              && reader.read.underWay() == stretch.read.underWay();
      if (askedTheSame) reader.answer.accept(page);
      else serve(reader);
    }
  }

  private void serve(Reader reader) {
    var read = reader.read;
    var head = mirror.head(read.topic()).orElse(null);
    if (head == null) reader.answer.accept(new Page.Unavailable());
    else if (!head.epoch().equals(read.after().epoch()))
      reader.answer.accept(new Page.OtherEpoch(head));
    else if (read.after().seq() >= head.seq())
      reader.answer.accept(new Page.Events(List.of(), head));
    else {
      var stretch = stretchFor(reader);
      if (stretch.page == null) stretch.readers.add(reader);
      else reader.answer.accept(slice(stretch.page, read, head));
    }
  }

  private Stretch stretchFor(Reader reader) {
    var read = reader.read;
    var stretches = topics.computeIfAbsent(read.topic(), _ -> new Stretches());
    Stretch coming = null;
    int waiting = 1;
    for (var stretch : stretches.open) {
      waiting += stretch.readers.size();
      if (!stretch.suits(reader)) continue;
      if (stretch.page != null) return stretch;
      coming = stretch;
    }
    stretches.isShared |= waiting >= CROWD;
    if (coming != null) return coming;
    if (stretches.isShared) {
      int bytes = Math.max(read.maxBytes(), SHARED_PAGE_BYTES);
      read =
          new Read(
              read.topic(),
              read.after(),
              Message.PAGE_MAX_EVENTS,
              bytes,
              read.underWay(),
              read.asker());
    }
    var stretch = new Stretch(stretches, read, reader.askedAtNanos);
    if (stretches.open.size() == MAX_PAGES_PER_TOPIC) stretches.open.removeFirst();
    stretches.open.add(stretch);
    stretches.alive++;
    unsent.add(stretch);
    return stretch;
  }

  private void share(Stretch stretch, Page.Events page, long nowNanos) {
    check(
        page.events().getFirst().seq() == stretch.read.after().seq() + 1,
        "a page starts at its cursor");
    stretch.page = page;
    stretch.keptAtNanos = nowNanos;
    for (var reader : stretch.readers) {
      if (stretch.suits(reader)) reader.answer.accept(slice(page, reader.read, page.head()));
      else serve(reader);
    }
    stretch.readers.clear();
    if (stretch.of.isShared) {
      kept.add(stretch);
      keptBytes += page.heapBytes();
      dropOldPages(nowNanos);
    } else {
      end(stretch);
    }
  }

  /**
   * A replica can only guess at what a page unpacks to. Events that were cut off here would have to
   * be sent again, so a page may run over by this much.
   */
  private static Read widened(Read read) {
    int bytes = Math.max(read.maxBytes(), Math.min(3 * read.maxBytes(), Message.PAGE_MAX_BYTES));
    return new Read(
        read.topic(), read.after(), read.maxEvents(), bytes, read.underWay(), read.asker());
  }

  /** As much as the read allows, and at least one event. */
  private static Page slice(Page.Events page, Read read, Cursor head) {
    var events = page.events();
    int from = (int) (read.after().seq() + 1 - events.getFirst().seq());
    int maxBytes = widened(read).maxBytes();
    int to = from;
    for (long bytes = 0; to < events.size() && to - from < read.maxEvents(); to++) {
      bytes += events.get(to).data().length;
      if (bytes > maxBytes && to > from) break;
    }
    List<Event> part = to - from == events.size() ? events : List.copyOf(events.subList(from, to));
    return new Page.Events(part, head.seq() > page.head().seq() ? head : page.head());
  }

  private void fail(Stretch stretch) {
    end(stretch);
    stretch.readers.forEach(reader -> reader.answer.accept(new Page.Unavailable()));
  }

  private void end(Stretch stretch) {
    // One that waited long is in the old generation, where even dead it would keep its page alive.
    stretch.page = null;
    stretch.of.open.remove(stretch);
    if (--stretch.of.alive == 0) topics.remove(stretch.read.topic());
  }
}
