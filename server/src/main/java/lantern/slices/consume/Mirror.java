package lantern.slices.consume;

import static lantern.base.cluster.Invariants.check;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import lantern.base.serve.KnownHead;
import lantern.base.serve.TapQueue;
import lantern.base.serve.TapQueues;
import lantern.base.serve.Watchers;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import org.jspecify.annotations.Nullable;

/**
 * The heads of the topics that a gateway's clients use, and the taps that watch them. Within an
 * epoch a head only rises, whichever replica feeds it.
 *
 * <p>Its lock puts each new watcher either before a change or after it.
 */
final class Mirror {
  /** A client that waits for a head for this many sweeps is told to try again. */
  private static final int PATIENCE_SWEEPS = 3;

  private static final int TAP_MAX_BYTES = 8 << 20;

  /** A tap can say that it is busy only once it has looked, so it is given little before then. */
  private static final int UNTAKEN_BYTES = 256 << 10;

  /** The thread that owns the links alone sets its head, so that one may read it with no lock. */
  static final class Item {
    final Topic topic;

    /** Who first asked for it, if that is known. */
    private final @Nullable String user;

    private Watchers watchers;

    /** Null until a replica has given the head. */
    private @Nullable Epoch epoch;

    private long seq;

    /** See {@link Topics#quietSince}. */
    private Epoch quietSince = Epoch.NONE;

    // See KnownHead.
    private long resetSeq;
    private long unbrokenAfterSeq;

    private boolean isUsed = true;

    /** Those who wait for the first answer. Null once there is one. */
    private @Nullable List<Runnable> waiting = new ArrayList<>(2);

    private int sweeps;

    private Item(Topic topic, @Nullable String user) {
      this.user = user;
      this.topic = topic;
      this.watchers = Watchers.none(topic);
    }

    boolean hasHead() {
      return epoch != null;
    }

    long seq() {
      return seq;
    }

    private Optional<Cursor> head() {
      return epoch == null ? Optional.empty() : Optional.of(new Cursor(epoch, seq));
    }
  }

  final TapQueues taps = new TapQueues(TAP_MAX_BYTES);

  private final TopicShares shares;
  private final Predicate<Topic> isReachable;
  private final Runnable wake;
  private final Map<Topic, Item> items = new Object2ObjectOpenHashMap<>();

  /** Watched by no tap: a client is about to, or only read history, or has just left. */
  private final Set<Item> idle = new LinkedHashSet<>();

  private List<Item> added = new ArrayList<>();
  private int unanswered;

  /**
   * @param isReachable while it is not, a topic's watchers stay and no new client is given its head
   */
  Mirror(long maxTopics, Predicate<Topic> isReachable, Runnable wake) {
    this.isReachable = isReachable;
    this.shares = new TopicShares(maxTopics);
    this.wake = wake;
  }

  // For the client port, on any thread.

  synchronized boolean fetch(@Nullable String user, Topic topic, Runnable then) {
    var item = items.get(topic);
    if (item == null) {
      if (!shares.tryTake(user, topic.project())) return true;
      item = new Item(topic, user);
      unanswered++;
      items.put(topic, item);
      idle.add(item);
      if (added.isEmpty()) wake.run();
      added.add(item);
    }
    item.isUsed = true;
    if (item.waiting == null) return true;
    item.waiting.add(then);
    return false;
  }

  synchronized Optional<Cursor> head(Topic topic) {
    var item = items.get(topic);
    if (item == null || !isReachable.test(topic)) return Optional.empty();
    item.isUsed = true;
    return item.head();
  }

  synchronized Epoch quietSince(Topic topic, Epoch epoch) {
    return items.get(topic) instanceof Item item && epoch.equals(item.epoch)
        ? item.quietSince
        : Epoch.NONE;
  }

  synchronized Optional<KnownHead> known(Topic topic) {
    var item = items.get(topic);
    if (item == null) return Optional.empty();
    item.isUsed = true;
    return item.head().map(head -> new KnownHead(head, item.resetSeq, item.unbrokenAfterSeq));
  }

  synchronized Optional<Cursor> watch(Topic topic, TapQueue tap) {
    var item = items.get(topic);
    if (item == null || item.epoch == null || !isReachable.test(topic)) return Optional.empty();
    item.watchers = item.watchers.with(tap);
    idle.remove(item);
    return item.head();
  }

  synchronized void unwatch(Topic topic, TapQueue tap) {
    var item = items.get(topic);
    if (item == null || item.watchers.isEmpty()) return;
    item.watchers = item.watchers.without(tap);
    if (!item.watchers.isEmpty()) return;
    item.isUsed = true;
    idle.add(item);
  }

  synchronized int size() {
    return items.size();
  }

  // For the thread that owns the links.

  /** Takes the replicas' last word on how many more topics they have room for. */
  synchronized void noteRoom(long moreTopics) {
    shares.noteRoomAtSource(moreTopics - unanswered);
  }

  /** The topics that clients have asked for since the last call. */
  synchronized List<Item> takeAdded() {
    if (added.isEmpty()) return List.of();
    var taken = added;
    added = new ArrayList<>();
    return taken;
  }

  /** Moves a head with no event passing, unless it is there or further already. */
  synchronized void jump(Item item, Cursor head, Epoch quietSince) {
    boolean isSameEpoch = head.epoch().equals(item.epoch);
    if (!isSameEpoch || head.seq() >= item.seq) item.quietSince = quietSince;
    if (!isSameEpoch) item.resetSeq = 0;
    else if (head.seq() <= item.seq) return;
    item.epoch = head.epoch();
    item.seq = head.seq();
    item.unbrokenAfterSeq = head.seq();
    item.watchers.jump(head);
    release(item);
  }

  /** Takes a publisher's reset, which is past the head. */
  synchronized void reset(Item item, Cursor at) {
    jump(item, at, Epoch.NONE);
    item.resetSeq = at.seq();
  }

  synchronized void publish(Item item, Epoch epoch, TopicEvent event) {
    check(
        epoch.equals(item.epoch) && event.seq() == item.seq + 1,
        "a gateway is sent every event after the head that it was given");
    item.seq++;
    item.quietSince = Epoch.NONE;
    item.watchers.publish(epoch, event);
  }

  /** Lets go of the clients that wait for its head, whether or not it has one. */
  synchronized void release(Item item) {
    if (item.waiting == null) return;
    item.waiting.forEach(Runnable::run);
    item.waiting = null;
    unanswered--;
  }

  /** Whether every tap has taken nearly all that it was given. */
  boolean hasRoom() {
    return taps.areWithin(UNTAKEN_BYTES);
  }

  /** Hands the taps what has changed. */
  void flush() {
    taps.flush();
  }

  /** Drops the topics that nobody has used since the last sweep, if {@code tryDrop} agrees. */
  synchronized void sweep(Predicate<Topic> tryDrop) {
    for (var all = idle.iterator(); all.hasNext(); ) {
      var item = all.next();
      if (item.waiting != null) {
        if (++item.sweeps >= PATIENCE_SWEEPS) release(item);
      } else if (!item.isUsed && tryDrop.test(item.topic)) {
        items.remove(item.topic);
        shares.giveBack(item.user, item.topic.project());
        all.remove();
      } else {
        item.isUsed = false;
      }
    }
  }
}
