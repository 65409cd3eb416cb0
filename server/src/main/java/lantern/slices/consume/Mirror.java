package lantern.slices.consume;

import static lantern.base.cluster.Invariants.check;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.TapQueue;
import lantern.base.topic.Topic;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Change;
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

    private final List<Tap> taps = new ArrayList<>(1);

    /** Null until a replica has given the head. */
    private @Nullable Epoch epoch;

    private long seq;

    /** See {@link Topics#hasEventIn}. */
    private boolean isEditedInEpoch;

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

  private final TopicShares shares;
  private final Predicate<Topic> isReachable;
  private final Runnable wake;
  private final Map<Topic, Item> items = new Object2ObjectOpenHashMap<>();
  private final List<Tap> taps = new CopyOnWriteArrayList<>();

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

  synchronized boolean hasEventIn(Topic topic, Epoch epoch) {
    return items.get(topic) instanceof Item item
        && item.isEditedInEpoch
        && epoch.equals(item.epoch);
  }

  synchronized @Nullable KnownHead known(Topic topic) {
    var item = items.get(topic);
    if (item == null || item.epoch == null) return null;
    item.isUsed = true;
    return new KnownHead(new Cursor(item.epoch, item.seq), item.resetSeq, item.unbrokenAfterSeq);
  }

  Topics.Tap tap(Consumer<List<Change>> sink) {
    var tap = new Tap(sink);
    taps.add(tap);
    return tap;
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
  synchronized void jump(Item item, Cursor head, boolean isOfEpoch) {
    boolean isSameEpoch = head.epoch().equals(item.epoch);
    item.isEditedInEpoch = isOfEpoch || (isSameEpoch && item.isEditedInEpoch);
    if (!isSameEpoch) item.resetSeq = 0;
    else if (head.seq() <= item.seq) return;
    item.epoch = head.epoch();
    item.seq = head.seq();
    item.unbrokenAfterSeq = head.seq();
    tell(item, new Change.Jumped(item.topic, head));
    release(item);
  }

  /** Takes a publisher's reset, which is past the head. */
  synchronized void reset(Item item, Cursor at) {
    jump(item, at, true);
    item.resetSeq = at.seq();
  }

  synchronized void publish(Item item, Epoch epoch, TopicEvent event) {
    check(
        epoch.equals(item.epoch) && event.seq() == item.seq + 1,
        "a gateway is sent every event after the head that it was given");
    item.seq++;
    item.isEditedInEpoch = true;
    tell(item, new Change.Published(epoch, event));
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
    for (var tap : taps) if (tap.changes.untakenBytes() > UNTAKEN_BYTES) return false;
    return true;
  }

  /** Whether some tap would drop more events, each of which would then cost a read. */
  boolean isBusy() {
    for (var tap : taps) if (tap.isBusy) return true;
    return false;
  }

  /** Hands the taps what has changed. */
  void flush() {
    for (var tap : taps) tap.changes.flush();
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

  private static void tell(Item item, Change change) {
    for (int i = 0; i < item.taps.size(); i++) item.taps.get(i).changes.add(change);
  }

  private final class Tap implements Topics.Tap {
    final TapQueue changes;
    volatile boolean isBusy;

    Tap(Consumer<List<Change>> sink) {
      this.changes = new TapQueue(sink, TAP_MAX_BYTES);
    }

    @Override
    public void taken(List<Change> list) {
      changes.taken(list);
    }

    @Override
    public void setBusy(boolean busy) {
      isBusy = busy;
    }

    @Override
    public Optional<Cursor> watch(Topic topic) {
      synchronized (Mirror.this) {
        var item = items.get(topic);
        if (item == null || item.epoch == null || !isReachable.test(topic)) return Optional.empty();
        if (!item.taps.contains(this)) item.taps.add(this);
        idle.remove(item);
        return item.head();
      }
    }

    @Override
    public void unwatch(Topic topic) {
      synchronized (Mirror.this) {
        var item = items.get(topic);
        if (item == null || !item.taps.remove(this) || !item.taps.isEmpty()) return;
        item.isUsed = true;
        idle.add(item);
      }
    }
  }
}
