package lantern.edge.delivery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;
import org.jspecify.annotations.Nullable;

/**
 * One session's watch of one topic. Whenever it may send, it sends what is then at the head. So a
 * slow or returning viewer costs one frame.
 */
final class ValueWatch extends Subscription {
  /** Below even an unused topic's number, of which a new watcher must be told too. */
  static final long NOTHING_HELD = -1;

  private static final byte[] NO_DATA = {};

  /** See {@link Start.Newest#room}. */
  final @Nullable Topic room;

  private final WatchPace pace;
  private final boolean takesDeltas;
  private final LatestValues values;

  /** The last value that it was sent, if a delta may start from that. */
  private DeltaBases.@Nullable Base base;

  /** The feed's epoch, while that seems to be earlier than the client's own. */
  private @Nullable Epoch outdated;

  /** Its cursor came past the replica's head, so {@link #judgeAhead} will end any wait. */
  private boolean isAhead;

  private Topics.@Nullable Read asked;
  private boolean isResting;
  private long sentNanos;

  ValueWatch(
      Session session,
      TopicFeed feed,
      Cursor at,
      ClientRequests.Subscribe request,
      Start.Newest watch,
      LatestValues values,
      long nowNanos) {
    super(session, feed, at, request, nowNanos);
    this.room = watch.room();
    this.pace = watch.pace();
    this.takesDeltas = watch.takesDeltas();
    this.values = values;
    feed.watchers++;
  }

  @Override
  void open(Cursor head) {
    var held = new Cursor(epoch, seq);
    isAhead = mayBeAhead(held, head);
    if (!epoch.equals(feed.epoch()) && (isAhead || epoch.equals(head.epoch()))) {
      outdated = feed.epoch();
    }
    if (isAhead || held.equals(head) || !lacksHead()) answer(new Frame.Watching(feed.topic, head));
    stir();
    if (!isCaughtUp()) startBehind(head);
  }

  /** A watcher has no reset to warn it, so it must not be sent a dead epoch's value on a guess. */
  @Override
  boolean mayBeAhead(Cursor cursor, Cursor head) {
    return super.mayBeAhead(cursor, head) || mayBeLater(cursor.epoch(), head.epoch());
  }

  /** Dates cannot order two epochs of one second. */
  private static boolean mayBeLater(Epoch one, Epoch other) {
    return !one.equals(other) && one.second() > 0 && !other.isLikelyLaterThan(one);
  }

  @Override
  boolean isCaughtUp() {
    return isAnswered() && (isResting || !lacksHead());
  }

  @Override
  Topics.@Nullable Read read() {
    if (hasNextInMemory()) return null;
    asked = LatestValues.readOf(feed.topic, feedHead(), session.asker());
    return asked;
  }

  @Override
  boolean sendPage(Page received, long nowNanos) {
    var latest = LatestValues.foundBy(requireNonNull(asked), received);
    if (latest == null) return postpone(ErrorCode.OVERLOADED, nowNanos);
    values.put(feed, latest, nowNanos);
    // One that is out of date goes out only for want of a newer, which a busy topic may never have.
    if (hasNextInMemory() || trySend(latest)) releasePage();
    return true;
  }

  @Override
  void sendFromMemory() {
    if (values.of(feed) instanceof Frame.Latest latest) trySend(latest);
  }

  @Override
  boolean hasNextInMemory() {
    return values.of(feed) != null;
  }

  @Override
  boolean isShortAndLast(Page received) {
    return received.heapBytes() < PAGE_MIN_BYTES;
  }

  @Override
  void giveUpCursor(Cursor head) {
    epoch = head.epoch();
    seq = NOTHING_HELD;
    outdated = null;
    stir();
  }

  @Override
  void end() {
    super.end();
    if (isResting) values.resting(pace).remove(this);
    if (base != null) base.release();
    base = null;
    if (--feed.watchers == 0) values.forget(feed);
  }

  /** Whether it has lacked a value for too long to be live. A rest for its pace does not count. */
  boolean isLate(long nowNanos) {
    long lagNanos = nowNanos - completeAsOfNanos().orElse(nowNanos);
    return !isCaughtUp() && lagNanos > MILLISECONDS.toNanos(HomeStanding.LAGGING_AFTER_MILLIS);
  }

  boolean wakeIfRested(long nowNanos) {
    if (nowNanos - sentNanos < pace.nanos()) return false;
    isResting = false;
    stir();
    return true;
  }

  /** False if the outlet has no room for it. */
  private boolean trySend(Frame.Latest latest) {
    if (!isAnswered()) {
      var topics = session.topics();
      var head = topics.fetch(feed.topic, () -> {}) ? topics.head(feed.topic).orElse(null) : null;
      answer(new Frame.Watching(feed.topic, head == null ? feedHead() : head));
    }
    Cursor at = latest.at();
    if (isResting || !at.epoch().equals(feed.epoch()) || !lacks(at.seq())) return true;
    byte[] data = latest instanceof Frame.Value value ? value.data() : NO_DATA;
    var delta =
        base != null && latest instanceof Frame.Value value
            ? base.deltaTo(value, session.nowNanos())
            : null;
    if (delta != null) data = delta.text();
    if (!maySend(data)) return false;
    epoch = feed.epoch();
    seq = at.seq();
    if (!session.outlet().withholds(latest)) {
      session.deliver(
          feed, delta == null ? latest : delta, data, session.nowNanos() - waitedNanos());
      if (takesDeltas) takeAsBase(latest);
    }
    sentNanos = session.nowNanos();
    isResting = pace != WatchPace.AT_ONCE && values.resting(pace).add(this);
    return true;
  }

  /** How long the feed has had a value that it lacks, or 0 if that is not known. */
  private long waitedNanos() {
    var lackedAsOf = completeAsOfNanos();
    var homeAsOf = feed.home.asOfNanos();
    if (lackedAsOf.isEmpty() || homeAsOf.isEmpty()) return 0;
    return Math.max(0, homeAsOf.getAsLong() - lackedAsOf.getAsLong());
  }

  private void takeAsBase(Frame.Latest sent) {
    if (base != null) base.release();
    base = values.bases.hold(feed, sent);
  }

  private boolean lacksHead() {
    return lacks(feed.head());
  }

  /** Whether that number of the feed's epoch would be news. */
  private boolean lacks(long number) {
    if (outdated != null && !feed.epoch().equals(outdated)) {
      outdated = isAhead && mayBeLater(epoch, feed.epoch()) ? feed.epoch() : null;
    }
    if (outdated == null && seq != NOTHING_HELD && epoch.isLikelyLaterThan(feed.epoch()))
      doubtTheFeed();
    return epoch.equals(feed.epoch()) ? seq < number : outdated == null;
  }

  /** The replica has gone back an epoch, as when it copies a neighbour's restored folder. */
  private void doubtTheFeed() {
    outdated = feed.epoch();
    isAhead = true;
    presentAgain(session.nowNanos());
    session.judgeLater(this, new Cursor(epoch, seq));
  }

  private Cursor feedHead() {
    return new Cursor(feed.epoch(), feed.head());
  }
}
