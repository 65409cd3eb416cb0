package lantern.edge.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics;

/** Topics in memory, with the ways in which the real ones can be awkward. */
public final class StoredTopics implements Topics {
  private record Watcher(Set<Topic> topics, Consumer<List<Change>> sink) {}

  private record Expiry(long atNanos, int throughSeq) {}

  private final Map<Topic, List<TopicEvent>> events = new HashMap<>();
  private final Map<Topic, List<Expiry>> expiries = new HashMap<>();
  private final Map<Topic, Long> resets = new HashMap<>();
  public volatile LongSupplier clock;
  private final List<Watcher> watchers = new ArrayList<>();
  private final List<Runnable> heldReads = new ArrayList<>();
  private Epoch epoch = new Epoch(Long.parseLong("k3x9", Character.MAX_RADIX));
  private boolean available = true;
  private boolean holdingReads;
  boolean refusesReads;

  /** As on a gateway whose stream lags: reads see this many more events than the heads do. */
  private int headsLagBy;

  /** Heads are on disk until they are fetched. */
  public volatile boolean headsAreIdle;

  /** As when no keeper of its lane is reached. */
  public volatile Topic unserved;

  /** Is told of each read before it is made. */
  public volatile Consumer<Read> beforeRead = _ -> {};

  /** What new events are dated. */
  public volatile long timeMillis = TopicEvent.NO_TIME;

  long backlogBytes;
  boolean isTapBusy;
  private int reads;

  /** For tests in which no cursor waits: whatever has expired did so before any arrived. */
  public StoredTopics() {
    this(null);
  }

  public StoredTopics(LongSupplier clock) {
    this.clock = clock;
  }

  public synchronized Cursor publish(Topic topic, byte[] data) {
    TopicEvent event = store(topic, data);
    announce(topic, new Change.Published(epoch, event));
    return headOf(topic);
  }

  /** Each event's data is its own number. */
  public synchronized void publish(Topic topic, int count) {
    for (int i = 0; i < count; i++) publish(topic, nextData(topic));
  }

  /** Stores events that pass no tap. */
  public synchronized void jump(Topic topic, int count) {
    for (int i = 0; i < count; i++) store(topic, nextData(topic));
    announce(topic, new Change.Jumped(topic, headOf(topic)));
  }

  /** Stores events that reads see, but neither the heads nor the taps. */
  synchronized void runAhead(Topic topic, int count) {
    for (int i = 0; i < count; i++) store(topic, nextData(topic));
    headsLagBy += count;
  }

  /** A reset that the heads have, and that is still on its way to the taps. */
  public synchronized void storeUnannouncedReset(Topic topic) {
    resets.put(topic, store(topic, new byte[0]).seq());
  }

  public synchronized void loseHistory() {
    begin(new Epoch(epoch.value() + 1));
  }

  public synchronized void begin(Epoch next) {
    epoch = next;
    events.clear();
    expiries.clear();
    resets.clear();
    for (Watcher watcher : watchers) {
      for (Topic topic : watcher.topics) {
        watcher.sink.accept(List.of(new Change.Jumped(topic, headOf(topic))));
      }
    }
  }

  public synchronized void expireAll(Topic topic) {
    var expiry = new Expiry(clock == null ? 0 : clock.getAsLong(), eventsOf(topic).size());
    expiries.computeIfAbsent(topic, _ -> new ArrayList<>()).add(expiry);
  }

  public synchronized void setAvailable(boolean isAvailable) {
    available = isAvailable;
  }

  synchronized void holdReads() {
    holdingReads = true;
  }

  synchronized void releaseReads() {
    holdingReads = false;
    heldReads.forEach(Runnable::run);
    heldReads.clear();
  }

  synchronized void releaseOldestRead() {
    heldReads.removeFirst().run();
  }

  public synchronized int reads() {
    return reads;
  }

  synchronized int watched() {
    return watchers.stream().mapToInt(watcher -> watcher.topics.size()).sum();
  }

  public synchronized Cursor headOf(Topic topic) {
    return new Cursor(epoch, eventsOf(topic).size());
  }

  @Override
  public synchronized Optional<Cursor> head(Topic topic) {
    if (headsAreIdle) throw new AssertionError("a head was read from the disk on an event loop");
    var head = new Cursor(epoch, headOf(topic).seq() - headsLagBy);
    return available && !topic.equals(unserved) ? Optional.of(head) : Optional.empty();
  }

  @Override
  public synchronized boolean fetch(Topic topic, Runnable then) {
    if (!headsAreIdle) return true;
    headsAreIdle = false;
    then.run();
    return false;
  }

  @Override
  public synchronized void backlog(long moreBytes) {
    backlogBytes += moreBytes;
  }

  @Override
  public synchronized void read(Read read, Consumer<Page> answer) {
    reads++;
    beforeRead.accept(read);
    Page page = page(read);
    if (holdingReads) heldReads.add(() -> answer.accept(page));
    else answer.accept(page);
  }

  @Override
  public synchronized Tap tap(Consumer<List<Change>> sink) {
    var watcher = new Watcher(new HashSet<>(), sink);
    watchers.add(watcher);
    return new Tap() {
      @Override
      public Optional<Cursor> watch(Topic topic) {
        synchronized (StoredTopics.this) {
          if (available && !topic.equals(unserved)) watcher.topics.add(topic);
          return head(topic);
        }
      }

      @Override
      public void setBusy(boolean isBusy) {
        isTapBusy = isBusy;
      }

      @Override
      public void unwatch(Topic topic) {
        synchronized (StoredTopics.this) {
          watcher.topics.remove(topic);
        }
      }
    };
  }

  private Page page(Read read) {
    Cursor head = headOf(read.topic());
    if (!available || refusesReads) return new Page.Unavailable();
    if (!read.after().epoch().equals(epoch)) return new Page.OtherEpoch(head);
    if (read.after().seq() < resets.getOrDefault(read.topic(), 0L)) return new Page.Requested(head);
    for (var expiry : expiries.getOrDefault(read.topic(), List.of())) {
      if (read.after().seq() < expiry.throughSeq && !cameBefore(read, expiry))
        return new Page.Expired(head);
    }
    var page = new ArrayList<TopicEvent>();
    int bytes = 0;
    for (long seq = read.after().seq(); seq < head.seq(); seq++) {
      if (page.size() == read.maxEvents() || bytes >= read.maxBytes()) break;
      page.add(eventsOf(read.topic()).get((int) seq));
      bytes += page.getLast().data().length;
    }
    return new Page.Events(page, head);
  }

  private boolean cameBefore(Read read, Expiry expiry) {
    return clock != null
        && !read.underWay()
        && read.arrivedNanos().orElse(expiry.atNanos) - expiry.atNanos < 0;
  }

  private byte[] nextData(Topic topic) {
    return Integer.toString(eventsOf(topic).size() + 1).getBytes(UTF_8);
  }

  private TopicEvent store(Topic topic, byte[] data) {
    var event = new TopicEvent(topic, eventsOf(topic).size() + 1, data, timeMillis);
    eventsOf(topic).add(event);
    return event;
  }

  private void announce(Topic topic, Change change) {
    for (Watcher watcher : watchers) {
      if (watcher.topics.contains(topic)) watcher.sink.accept(List.of(change));
    }
  }

  private List<TopicEvent> eventsOf(Topic topic) {
    return events.computeIfAbsent(topic, _ -> new ArrayList<>());
  }
}
