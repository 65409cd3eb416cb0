package lantern.lab.bench.light;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Change;
import lantern.base.topic.Topics.Page;
import lantern.lab.bench.workload.Catalog;
import lantern.lab.bench.workload.Stamp;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's viewers. Each topic has at most two cursors: one for all its viewers who stay, and
 * one for those who leave and return. They belong to one thread, which {@link #run} takes.
 */
final class LightGateway {
  // As the client port reads.
  private static final int FIRST_PAGE_BYTES = 32 << 10;
  private static final int LATER_PAGE_BYTES = 128 << 10;
  private static final int PAGE_EVENTS = 1000;
  private static final Duration RETRY = Duration.ofMillis(100);

  private static final Duration POLL = Duration.ofMillis(2);

  /**
   * What all the gateways count together.
   *
   * @param latencyMicros of the events for those who stay
   * @param violations events that were out of order, damaged or of another topic, and resets
   */
  record Counts(Recorder latencyMicros, LongAdder live, LongAdder replayed, LongAdder violations) {}

  private static final class Feed {
    final Topic topic;
    final int number;
    final List<Follower> followers = new ArrayList<>(2);

    /** Null while it is not watched. */
    @Nullable Cursor head;

    Feed(Topic topic) {
      this.topic = topic;
      this.number = Catalog.number(topic.name());
    }
  }

  private static final class Follower {
    final Feed feed;
    final Topics.Asker asker;
    final boolean stays;
    @Nullable Cursor at;
    boolean isPresent;
    boolean isReading;
    boolean isBehind;

    Follower(Feed feed, Topics.Asker asker, boolean stays) {
      this.feed = feed;
      this.asker = asker;
      this.stays = stays;
    }
  }

  private final Topics topics;
  private final Counts counts;
  private final LongSupplier clockMicros;
  private final Topics.Tap tap;
  private final Map<Topic, Feed> feeds = new Object2ObjectOpenHashMap<>();
  private final List<Follower> stayers = new ArrayList<>();
  private final List<Follower> leavers = new ArrayList<>();
  private final Queue<Runnable> inbox = new ConcurrentLinkedQueue<>();
  private final AtomicInteger behind = new AtomicInteger();
  private List<Runnable> retries = new ArrayList<>();

  LightGateway(Topics topics, Counts counts, LongSupplier clockMicros) {
    this.topics = topics;
    this.counts = counts;
    this.clockMicros = clockMicros;
    this.tap = topics.tap(changes -> inbox.add(() -> take(changes)));
  }

  /** Call it before {@link #run}. */
  void addViewer(int id, List<Topic> watched, boolean stays) {
    var asker = new Topics.Asker(id, id);
    for (var topic : watched) {
      var feed = feeds.computeIfAbsent(topic, Feed::new);
      if (feed.followers.stream().anyMatch(follower -> follower.stays == stays)) continue;
      feed.followers.add(new Follower(feed, asker, stays));
      (stays ? stayers : leavers).add(feed.followers.getLast());
    }
  }

  /** Never returns. */
  void run() {
    for (long retryAtNanos = System.nanoTime(); ; LockSupport.parkNanos(POLL.toNanos())) {
      for (Runnable step; (step = inbox.poll()) != null; ) {
        step.run();
        if (System.nanoTime() - retryAtNanos > 0) break;
      }
      if (System.nanoTime() - retryAtNanos < 0) continue;
      retryAtNanos = System.nanoTime() + RETRY.toNanos();
      var due = retries;
      retries = new ArrayList<>();
      due.forEach(Runnable::run);
    }
  }

  /** Has one of so many equal parts of the viewers come, unless they are here. Any thread. */
  void arrive(int part, int parts) {
    behind.incrementAndGet();
    inbox.add(
        () -> {
          for (var all : List.of(stayers, leavers)) {
            all.subList(all.size() * part / parts, all.size() * (part + 1) / parts)
                .forEach(this::come);
          }
          behind.decrementAndGet();
        });
  }

  /** Any thread. */
  void leave() {
    inbox.add(() -> leavers.forEach(this::go));
  }

  /** How many cursors are short of their topic's head. Any thread. */
  int behind() {
    return behind.get();
  }

  private void come(Follower follower) {
    if (follower.isPresent) return;
    follower.isPresent = true;
    setBehind(follower, true);
    subscribe(follower);
  }

  private void subscribe(Follower follower) {
    var feed = follower.feed;
    if (!follower.isPresent) return;
    if (feed.head == null) {
      if (!topics.fetch(feed.topic, () -> inbox.add(() -> subscribe(follower)))) return;
      feed.head = tap.watch(feed.topic).orElse(null);
    }
    if (feed.head == null) retries.add(() -> subscribe(follower));
    else catchUp(follower, false);
  }

  private void go(Follower follower) {
    var feed = follower.feed;
    follower.isPresent = false;
    setBehind(follower, false);
    if (feed.head == null || feed.followers.stream().anyMatch(other -> other.isPresent)) return;
    feed.head = null;
    tap.unwatch(feed.topic);
  }

  private void take(List<Change> changes) {
    for (var change : changes) {
      switch (change) {
        case Change.Published(var epoch, var event) ->
            move(event.topic(), new Cursor(epoch, event.seq()), event);
        case Change.Jumped(var topic, var head) -> move(topic, head, null);
      }
    }
    tap.taken(changes);
  }

  private void move(Topic topic, Cursor head, @Nullable TopicEvent event) {
    var feed = feeds.get(topic);
    if (feed == null || feed.head == null || head.seq() <= feed.head.seq()) return;
    feed.head = head;
    for (var follower : feed.followers) {
      if (!follower.isPresent || follower.at == null) continue;
      if (event != null && !follower.isReading && follower.at.seq() + 1 == event.seq()) {
        deliver(follower, follower.at, event, counts.live);
      }
      catchUp(follower, true);
    }
  }

  private void catchUp(Follower follower, boolean underWay) {
    var head = follower.feed.head;
    if (head == null || !follower.isPresent || follower.isReading) return;
    if (follower.at == null) follower.at = head;
    var at = follower.at;
    setBehind(follower, at.seq() < head.seq());
    if (!follower.isBehind) return;
    follower.isReading = true;
    int maxBytes = underWay ? LATER_PAGE_BYTES : FIRST_PAGE_BYTES;
    topics.read(
        new Topics.Read(follower.feed.topic, at, PAGE_EVENTS, maxBytes, underWay, follower.asker),
        page -> inbox.add(() -> receive(follower, at, page, underWay)));
  }

  private void receive(Follower follower, Cursor asked, Page page, boolean underWay) {
    follower.isReading = false;
    if (page instanceof Page.Events(var events, _) && !events.isEmpty()) {
      var at = asked;
      for (var event : events) at = deliver(follower, at, event, counts.replayed);
      catchUp(follower, true);
    } else if (page instanceof Page.Events || page instanceof Page.Unavailable) {
      retries.add(() -> catchUp(follower, underWay));
    } else {
      counts.violations.increment();
      follower.at = null;
      catchUp(follower, true);
    }
  }

  private Cursor deliver(Follower follower, Cursor at, TopicEvent event, LongAdder count) {
    var stamp = Stamp.read(event.data(), 0, event.data().length);
    if (stamp == null || stamp.topic() != follower.feed.number || event.seq() != at.seq() + 1) {
      counts.violations.increment();
    } else if (follower.stays) {
      counts.latencyMicros.recordValue(
          Math.max(0, clockMicros.getAsLong() - stamp.scheduledMicros()));
    }
    count.increment();
    return follower.at = new Cursor(at.epoch(), event.seq());
  }

  private void setBehind(Follower follower, boolean isBehind) {
    if (follower.isBehind != isBehind) behind.addAndGet(isBehind ? 1 : -1);
    follower.isBehind = isBehind;
  }
}
