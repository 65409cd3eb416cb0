package lantern.remote;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lantern.cluster.Region;
import lantern.topic.Cursor;
import lantern.topic.Epoch;
import lantern.topic.Event;
import lantern.topic.TapQueue;
import lantern.topic.Topic;
import lantern.topic.Topics;
import lantern.topic.Topics.Change;
import org.jspecify.annotations.Nullable;

/**
 * The heads of the topics that a gateway's clients use. Within an epoch a head only rises,
 * whichever replica feeds it, so a move to another replica shows as a jump or as nothing.
 *
 * <p>Its lock puts each new watcher either before a change or after it.
 */
final class Mirror {
  /** A client that waits for a head for this many sweeps is told to try again. */
  private static final int PATIENCE_SWEEPS = 3;

  private static final int TAP_MAX_BYTES = 8 << 20;

  private static final class Watch {
    final Topic topic;
    final List<Tap> taps = new ArrayList<>(1);

    /** Under which the replica was last asked for it. */
    long id;

    /** Null until a replica has given the head. */
    @Nullable Epoch epoch;

    long seq;

    /** The epoch had begun by then. */
    long epochSeenNanos;

    /** It has a head that the active replica does not yet keep up. */
    boolean isStale;

    boolean isUsed = true;

    /** Those who wait for the first answer. Null once there is one. */
    @Nullable List<Runnable> waiting = new ArrayList<>(2);

    int sweeps;

    Watch(Topic topic) {
      this.topic = topic;
    }

    Optional<Cursor> head() {
      return epoch == null ? Optional.empty() : Optional.of(new Cursor(epoch, seq));
    }
  }

  private final long maxTopics;
  private final Runnable wake;
  private final Map<Topic, Watch> byTopic = new Object2ObjectOpenHashMap<>();
  private final Map<Long, Watch> byId = new HashMap<>();
  private final Map<Region, Integer> staleByHome = new HashMap<>();
  private final List<Tap> taps = new ArrayList<>();

  /** Watched by no tap: a client is about to, or only read history, or has just left. */
  private final Set<Watch> idle = new LinkedHashSet<>();

  private final Set<Watch> unasked = new LinkedHashSet<>();
  private final Set<Watch> refused = new LinkedHashSet<>();
  private final List<Request> unwatches = new ArrayList<>();
  private long lastId;
  private int unanswered;

  Mirror(long maxTopics, Runnable wake) {
    this.maxTopics = maxTopics;
    this.wake = wake;
  }

  // For the client port, on any thread.

  synchronized boolean fetch(Topic topic, Runnable then) {
    var watch = byTopic.get(topic);
    if (watch == null) {
      if (byTopic.size() >= maxTopics) return true;
      watch = new Watch(topic);
      byTopic.put(topic, watch);
      idle.add(watch);
      unanswered++;
      if (unasked.isEmpty()) wake.run();
      unasked.add(watch);
    }
    watch.isUsed = true;
    if (watch.waiting == null) return true;
    watch.waiting.add(then);
    return false;
  }

  synchronized Optional<Cursor> head(Topic topic) {
    var watch = byTopic.get(topic);
    if (watch == null) return Optional.empty();
    watch.isUsed = true;
    return watch.head();
  }

  synchronized Topics.Tap tap(Consumer<List<Change>> sink) {
    taps.add(new Tap(sink));
    return taps.getLast();
  }

  synchronized int size() {
    return byTopic.size();
  }

  /** Watches that the active replica has yet to answer. */
  synchronized int unanswered() {
    int stale = staleByHome.values().stream().mapToInt(Integer::intValue).sum();
    return unanswered + Math.max(0, stale - refused.size());
  }

  // For the thread that owns the links.

  /** What the active replica has yet to be told. */
  synchronized List<Request> takeRequests() {
    if (unasked.isEmpty() && unwatches.isEmpty()) return List.of();
    var requests = new ArrayList<>(unwatches);
    for (var watch : unasked) {
      watch.id = ++lastId;
      byId.put(watch.id, watch);
      requests.add(new Request.Watch(watch.id, watch.topic));
    }
    unwatches.clear();
    unasked.clear();
    return requests;
  }

  /** Another replica is the active one. Whatever the last one still sends is ignored. */
  synchronized void startOver() {
    unasked.addAll(byId.values());
    byId.clear();
    unwatches.clear();
    retryRefused();
    unasked.forEach(watch -> setStale(watch, watch.epoch != null));
  }

  /** Returns the topic, if its head has jumped. */
  synchronized Optional<Topic> take(Reply.Head reply, Contact from, long nowNanos) {
    var watch = byId.get(reply.watchId());
    if (watch == null) return Optional.empty();
    var head = reply.head();
    boolean isSameEpoch = head.epoch().equals(watch.epoch);
    if (!isSameEpoch && !isNewEpochCredible(watch, from)) {
      setStale(watch, true);
      refuse(watch.id);
      return Optional.empty();
    }
    setStale(watch, false);
    if (isSameEpoch && head.seq() <= watch.seq) return Optional.empty();
    if (!isSameEpoch) watch.epochSeenNanos = nowNanos;
    watch.epoch = head.epoch();
    watch.seq = head.seq();
    tell(watch, new Change.Jumped(watch.topic, head));
    release(watch);
    return Optional.of(watch.topic);
  }

  synchronized void take(Reply.Live live) {
    var watch = byId.get(live.watchId());
    if (watch == null || watch.epoch == null || live.seq() <= watch.seq) return;
    watch.seq = live.seq();
    tell(watch, new Change.Published(watch.epoch, new Event(watch.topic, watch.seq, live.data())));
  }

  /** The replica is no use for that watch just now. */
  synchronized void refuse(long watchId) {
    var watch = byId.get(watchId);
    if (watch == null) return;
    unwatch(watch);
    refused.add(watch);
    release(watch);
  }

  synchronized void retryRefused() {
    unasked.addAll(refused);
    refused.clear();
  }

  /** Whether the active replica keeps up every head of that home. */
  synchronized boolean isKeptUp(Region home) {
    return staleByHome.getOrDefault(home, 0) == 0;
  }

  /** Whether the active replica has turned down a topic that clients follow. */
  synchronized boolean isStuck() {
    return refused.stream().anyMatch(watch -> watch.isStale);
  }

  /** Hands the taps what has changed. */
  synchronized void flush() {
    for (var tap : taps) tap.changes.flush();
  }

  /** Drops the topics that nobody has used since the last sweep. */
  synchronized void sweep(Predicate<Topic> isBeingRead) {
    for (var watch : List.copyOf(idle)) {
      if (watch.waiting != null) {
        if (++watch.sweeps >= PATIENCE_SWEEPS) release(watch);
      } else if (watch.isUsed || isBeingRead.test(watch.topic)) {
        watch.isUsed = false;
      } else {
        unwatch(watch);
        setStale(watch, false);
        byTopic.remove(watch.topic);
        idle.remove(watch);
        unasked.remove(watch);
        refused.remove(watch);
      }
    }
  }

  /**
   * Epochs have no order, and a replica that is behind, or is fetching a lane again, may be in an
   * older one. So it must be asked anew, and have heard the home since the present epoch began.
   */
  private static boolean isNewEpochCredible(Watch watch, Contact from) {
    return watch.epoch == null
        || (watch.isStale && from.isCurrentAt(watch.topic.home(), watch.epochSeenNanos));
  }

  private void unwatch(Watch watch) {
    if (byId.remove(watch.id) != null) unwatches.add(new Request.Unwatch(watch.id));
  }

  private void setStale(Watch watch, boolean isStale) {
    if (watch.isStale == isStale) return;
    watch.isStale = isStale;
    staleByHome.merge(watch.topic.home(), isStale ? 1 : -1, Integer::sum);
  }

  private static void tell(Watch watch, Change change) {
    for (int i = 0; i < watch.taps.size(); i++) watch.taps.get(i).changes.add(change);
  }

  private void release(Watch watch) {
    if (watch.waiting == null) return;
    unanswered--;
    watch.waiting.forEach(Runnable::run);
    watch.waiting = null;
  }

  private final class Tap implements Topics.Tap {
    final TapQueue changes;

    Tap(Consumer<List<Change>> sink) {
      this.changes = new TapQueue(sink, TAP_MAX_BYTES);
    }

    @Override
    public void taken(List<Change> list) {
      changes.taken(list);
    }

    @Override
    public Optional<Cursor> watch(Topic topic) {
      synchronized (Mirror.this) {
        var watch = byTopic.get(topic);
        if (watch == null || watch.epoch == null) return Optional.empty();
        if (!watch.taps.contains(this)) watch.taps.add(this);
        idle.remove(watch);
        return watch.head();
      }
    }

    @Override
    public void unwatch(Topic topic) {
      synchronized (Mirror.this) {
        var watch = byTopic.get(topic);
        if (watch == null || !watch.taps.remove(this) || !watch.taps.isEmpty()) return;
        watch.isUsed = true;
        idle.add(watch);
      }
    }
  }
}
