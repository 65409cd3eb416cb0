package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.OptionalLong;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;
import org.jspecify.annotations.Nullable;

/** One session's place in one topic. It takes turns to send, and reads a page when it must. */
abstract sealed class Subscription extends Bag.Member permits EventSubscription, ValueWatch {
  static final int PAGE_MIN_BYTES = 16 * 1024;

  private static final long ANSWER_WITHIN_NANOS = SECONDS.toNanos(5);

  // What changes with every event is kept in primitives, since storing even an enum or an Optional
  // in an old object makes work for the collector. See journal/port-costs.md.

  /** At or past the feed's head. */
  private static final byte IDLE = 0;

  /** In its session's queue for a turn. */
  private static final byte DUE = 1;

  /** Waiting for a page, or for its turn to ask for one. */
  private static final byte READING = 2;

  private static final byte ENDED = 3;

  private static final long UNKNOWN_NANOS = Long.MIN_VALUE;

  final TopicFeed feed;
  final Session session;

  /** Its cursor is judged as of then, however long it waits for a head, a turn or a page. */
  final long arrivedNanos;

  /** When its session took it up. */
  long presentedNanos;

  Epoch epoch;
  long seq;

  /** Its cursor when it was answered, or last reset. */
  long fromSeq;

  /** For the {@link Pacer} alone: what it may still send without waiting again. */
  int grantedBytes;

  private byte state = IDLE;
  private boolean answered;

  private @Nullable Page page;

  /** Its place in line for reads, kept until it has had a turn with a page. */
  int ticket = Paging.NO_TICKET;

  /**
   * While behind: it has been sent every event that the home acknowledged before this. Unknown if
   * it brought an old cursor, or fell behind before the home was heard, so that what it lacks may
   * be of any age.
   */
  private long completeAsOfNanos = UNKNOWN_NANOS;

  /** On reaching this seq it will be complete as of {@link #milestoneNanos}. */
  long milestoneSeq;

  private long milestoneNanos = UNKNOWN_NANOS;

  Subscription(
      Session session, TopicFeed feed, Cursor at, ClientRequests.Subscribe request, long nowNanos) {
    this.arrivedNanos = request.arrivedNanos();
    this.session = session;
    this.feed = feed;
    this.epoch = at.epoch().equals(feed.epoch()) ? feed.epoch() : at.epoch();
    this.seq = at.seq();
    this.presentedNanos = nowNanos;
  }

  /** Answers the request, unless that takes a read. */
  abstract void open(Cursor head);

  /** The read that would move it on, or null if it needs none. */
  abstract Topics.@Nullable Read read();

  /** False if the page brought nothing, and the subscription now waits or has ended. */
  abstract boolean sendPage(Page received, long nowNanos);

  abstract void sendFromMemory();

  abstract boolean hasNextInMemory();

  /** Whether the page is small, and all that it lacks. */
  abstract boolean isShortAndLast(Page received);

  /** The home never issued its cursor. */
  abstract void giveUpCursor(Cursor head);

  /** Whether that cursor waits for {@link #judgeAhead}. */
  boolean mayBeAhead(Cursor cursor, Cursor head) {
    return Certainty.isAhead(cursor, head);
  }

  boolean isAnswered() {
    return answered;
  }

  boolean hasEnded() {
    return state == ENDED;
  }

  /** The feed may have moved. */
  void stir() {
    if (state != IDLE || isCaughtUp()) return;
    completeAsOfNanos = milestoneNanos = feed.home.asOfNanos().orElse(UNKNOWN_NANOS);
    milestoneSeq = seq;
    feed.behind++;
    session.behind++;
    state = DUE;
    session.enqueue(this, Session.Cause.NEWS);
  }

  /** Sends what the outlet has room for, and arranges for the rest. */
  void serve(long nowNanos) {
    if (state == ENDED) return;
    if (page != null) {
      ticket = Paging.NO_TICKET;
      session.paging.noteSending(page);
      if (!sendPage(page, nowNanos)) return;
    }
    if (page == null) sendFromMemory();
    if (isCaughtUp() && page == null) {
      state = IDLE;
      noteCaughtUp();
      session.pacer().giveBackGrant(this);
      return;
    }
    passMilestone();
    if (session.pacer().holdsBack(this)) {
      releasePage();
      state = READING;
    } else if (page != null || hasNextInMemory()) {
      becomeDue();
    } else {
      state = READING;
      session.paging.want(this);
    }
  }

  boolean needsPage() {
    return page != null || !hasNextInMemory();
  }

  /** Null if it has ended while waiting, or no longer needs one. */
  Topics.@Nullable Read nextRead() {
    if (state == ENDED) return null;
    var read = read();
    if (read != null) return read;
    ticket = Paging.NO_TICKET;
    retry();
    return null;
  }

  void receive(Page received) {
    page = received;
    if (!session.paging.hold(received) || state == ENDED) {
      dropPage();
      if (!returnToLine()) retry();
    } else if (state == READING && !answered && isShortAndLast(received)) {
      state = DUE;
      session.enqueue(this, Session.Cause.SHORT_REPLAY);
    } else {
      retry();
    }
  }

  void retry() {
    if (state == READING) becomeDue();
  }

  /** If its page was dropped unused, it takes its place in line for reads again. */
  boolean returnToLine() {
    if (state == ENDED || ticket == Paging.NO_TICKET) return false;
    state = READING;
    session.paging.want(this);
    return true;
  }

  void dropPage() {
    releasePage();
  }

  /**
   * Judges a cursor that was past the replica's head. It was never issued if the replica, knowing
   * of all that the home had acknowledged when it was presented, still has not reached it.
   *
   * @return whether the question is closed
   */
  boolean judgeAhead(Cursor presented, Topics topics) {
    // A cursor that has moved was good, though a page may have carried it past the feed's head.
    if (state == ENDED || !presented.equals(new Cursor(epoch, seq))) return true;
    if (epoch.equals(feed.epoch()) && seq <= feed.head()) return true;
    if (state != IDLE || !Certainty.covers(feed.home.standing, presentedNanos)) return false;
    if (!topics.fetch(feed.topic, () -> {})) return false;
    Cursor head = topics.head(feed.topic).orElse(null);
    if (head == null || !session.canSend()) return false;
    if (!head.epoch().equals(epoch) || head.seq() < seq) {
      giveUpCursor(head);
      session.flush();
    }
    return true;
  }

  /** Starts the wait for {@link #judgeAhead} again. */
  void presentAgain(long nowNanos) {
    presentedNanos = nowNanos;
  }

  /** A moment before which it lacks nothing that the home acknowledged, if one is known. */
  OptionalLong completeAsOfNanos() {
    if (state == IDLE) return feed.home.asOfNanos();
    boolean isKnown = completeAsOfNanos != UNKNOWN_NANOS;
    return isKnown ? OptionalLong.of(completeAsOfNanos) : OptionalLong.empty();
  }

  /**
   * It has yet to reach the head that its cursor found, so what it lacks may be about to expire.
   */
  boolean isReplaying() {
    return state != IDLE && (!answered || completeAsOfNanos == UNKNOWN_NANOS);
  }

  void end() {
    if (state != IDLE) noteCaughtUp();
    state = ENDED;
    session.pacer().forget(this);
    dropPage();
  }

  boolean isCaughtUp() {
    return answered && feed.isCoveredBy(epoch, seq);
  }

  private void noteCaughtUp() {
    feed.caughtUp();
    session.behind--;
  }

  private void becomeDue() {
    state = DUE;
    session.enqueue(this, Session.Cause.BACKLOG);
  }

  /**
   * @param refusal for one that has waited too long for its answer
   */
  final boolean postpone(ErrorCode refusal, long nowNanos) {
    releasePage();
    boolean isInVain = refusal == ErrorCode.NOT_READY && feed.home.standing.cutOff();
    if (!answered && (isInVain || nowNanos - presentedNanos > ANSWER_WITHIN_NANOS)) {
      session.giveUp(this, refusal);
    } else {
      state = READING;
      session.postpone(this);
    }
    return false;
  }

  /** If so, the caller must send it. */
  final boolean maySend(byte[] data) {
    return session.hasRoomFor(data)
        && session.pacer().tryStart(this, data.length, session.nowNanos());
  }

  final void releasePage() {
    if (page != null) session.paging.release(page);
    page = null;
  }

  /**
   * What a cursor from elsewhere lacks may be of any age, in the tail as in the log, until it has
   * reached both this head and the feed's.
   */
  final void startBehind(Cursor head) {
    completeAsOfNanos = UNKNOWN_NANOS;
    milestoneSeq = Math.max(head.seq(), feed.head());
  }

  final void answer(Frame frame) {
    fromSeq = seq;
    session.send(frame);
    if (!answered) session.opened(this);
    answered = true;
  }

  /** Keeps the lag of a reader that is always a little behind from growing for ever. */
  private void passMilestone() {
    if (seq < milestoneSeq) return;
    completeAsOfNanos = milestoneNanos;
    milestoneSeq = feed.head();
    milestoneNanos = feed.home.asOfNanos().orElse(UNKNOWN_NANOS);
  }
}
