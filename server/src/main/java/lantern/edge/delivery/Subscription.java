package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.SECONDS;
import static lantern.base.cluster.Invariants.check;

import java.util.List;
import java.util.OptionalLong;
import lantern.base.topic.Cursor;
import lantern.base.topic.Epoch;
import lantern.base.topic.TopicEvent;
import lantern.base.topic.Topics;
import lantern.base.topic.Topics.Page;
import org.jspecify.annotations.Nullable;

/**
 * One session's cursor on one topic. The only event that it ever sends is the one after the cursor,
 * from the feed's tail or from a page of the log, so there is no seam between replay and live.
 */
final class Subscription extends Bag.Member {
  static final int PAGE_MIN_BYTES = 16 * 1024;
  private static final int PAGE_MAX_BYTES = 128 * 1024;
  private static final int PAGE_MAX_EVENTS = 1000;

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
  private final Session session;

  /** It asked for the first event, so it has no epoch of its own until it is answered. */
  private final boolean suitsAnyEpoch;

  /** Its cursor is judged as of then, however long it waits for a head, a turn or a page. */
  private final long arrivedNanos;

  /** When its session took it up. */
  private long presentedNanos;

  private byte state = IDLE;
  private Epoch epoch;
  private long seq;
  private boolean answered;

  /** Its latest read began once the replica knew of all that the home had when it was presented. */
  private boolean isReadCertain;

  private @Nullable Page page;
  private int pageBytes = 2 * PAGE_MIN_BYTES;

  /**
   * While behind: it has been sent every event that the home acknowledged before this. Unknown if
   * it brought an old cursor, or fell behind before the home was heard, so that what it lacks may
   * be of any age.
   */
  private long completeAsOfNanos = UNKNOWN_NANOS;

  /** On reaching this seq it will be complete as of {@link #milestoneNanos}. */
  private long milestoneSeq;

  private long milestoneNanos = UNKNOWN_NANOS;

  Subscription(
      Session session, TopicFeed feed, Cursor at, ClientRequests.Subscribe request, long nowNanos) {
    this.suitsAnyEpoch = request.start() instanceof Start.First;
    this.arrivedNanos = request.arrivedNanos();
    this.session = session;
    this.feed = feed;
    this.epoch = at.epoch().equals(feed.epoch()) ? feed.epoch() : at.epoch();
    this.seq = at.seq();
    this.presentedNanos = nowNanos;
  }

  /** Answers the request to subscribe, unless only a read can tell whether the cursor is good. */
  void open(Cursor head) {
    if (!epoch.equals(head.epoch())) {
      if (!epoch.isLikelyLaterThan(head.epoch())) reset(head, Frame.Reason.UNKNOWN_CURSOR);
    } else if (seq >= head.seq() || isInTail(head)) {
      accept(head);
    }
    stir();
    if (answered && epoch.equals(feed.epoch()) && seq < feed.head()) startBehind(head);
  }

  boolean isAnswered() {
    return answered;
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
    if (page != null && !sendPage(page, nowNanos)) return;
    if (answered && page == null) sendTail();
    if (isCaughtUp() && page == null) {
      state = IDLE;
      noteCaughtUp();
      return;
    }
    passMilestone();
    if (page != null || (answered && feed.after(epoch, seq) != null)) {
      becomeDue();
    } else {
      state = READING;
      session.paging.want(this);
    }
  }

  /** The read that would move it on, or null if it has ended while waiting. */
  Topics.@Nullable Read nextRead() {
    if (state == ENDED) return null;
    isReadCertain = Certainty.covers(feed.home.standing, presentedNanos);
    return new Topics.Read(
        feed.topic,
        new Cursor(epoch, seq),
        PAGE_MAX_EVENTS,
        pageBytes,
        answered,
        session.asker(),
        OptionalLong.of(arrivedNanos));
  }

  void receive(Page received) {
    page = received;
    if (!session.paging.hold(received) || state == ENDED) dropPage();
    if (state == READING && !answered && isShortAndLast(received)) {
      state = DUE;
      session.enqueue(this, Session.Cause.SHORT_REPLAY);
    } else {
      retry();
    }
  }

  void retry() {
    if (state == READING) becomeDue();
  }

  void dropPage() {
    pageBytes = Math.max(PAGE_MIN_BYTES, pageBytes / 4);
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
      reset(head, Frame.Reason.UNKNOWN_CURSOR);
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

  void end() {
    if (state != IDLE) noteCaughtUp();
    state = ENDED;
    dropPage();
  }

  /** A tail that ends short of the head cannot show that no reset lies between. */
  private boolean isInTail(Cursor head) {
    return head.seq() == feed.head()
        && feed.after(epoch, seq) instanceof Frame.Published next
        && Tails.isRecent(next, arrivedNanos);
  }

  private boolean isShortAndLast(Page received) {
    return received instanceof Page.Events(List<TopicEvent> events, Cursor head)
        && seq + events.size() == head.seq()
        && received.heapBytes() < PAGE_MIN_BYTES;
  }

  private boolean isCaughtUp() {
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

  private void sendTail() {
    Frame.Published first = feed.after(epoch, seq);
    if (first == null) return;
    long before = seq;
    for (Frame.Published frame;
        (frame = feed.after(epoch, seq)) != null && session.hasRoomFor(frame.data()); ) {
      send(frame);
    }
    session.timeLiveEvents(first, seq - before);
  }

  /** False if the page brought nothing, and the subscription now waits or has ended. */
  private boolean sendPage(Page received, long nowNanos) {
    switch (received) {
      case Page.Events(List<TopicEvent> events, Cursor head) -> {
        if (!answered) {
          accept(head);
          startBehind(head);
        }
        if (events.isEmpty()) return postpone(ErrorCode.OVERLOADED, nowNanos);
        int next = (int) (seq + 1 - events.getFirst().seq());
        while (next < events.size() && session.hasRoomFor(events.get(next).data())) {
          send(new Frame.Published(feed, events.get(next++), nowNanos));
        }
        if (next < events.size()) return true;
        pageBytes = Math.min(PAGE_MAX_BYTES, pageBytes * 2);
      }
      case Page.Expired(Cursor head) -> reset(head, Frame.Reason.EXPIRED);
      case Page.Requested(Cursor head) -> reset(head, Frame.Reason.REQUESTED);
      case Page.OtherEpoch(Cursor head) when suitsAnyEpoch && !answered -> epoch = head.epoch();
      case Page.OtherEpoch(Cursor head)
          when !answered && !isReadCertain && epoch.isLikelyLaterThan(head.epoch()) -> {
        return postpone(ErrorCode.NOT_READY, nowNanos);
      }
      case Page.OtherEpoch(Cursor head) -> reset(head, Frame.Reason.UNKNOWN_CURSOR);
      case Page.Unavailable() -> {
        return postpone(ErrorCode.OVERLOADED, nowNanos);
      }
    }
    releasePage();
    return true;
  }

  /**
   * @param refusal for one that has waited too long for its answer
   */
  private boolean postpone(ErrorCode refusal, long nowNanos) {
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

  private void releasePage() {
    if (page != null) session.paging.release(page);
    page = null;
  }

  private void send(Frame.Published frame) {
    check(frame.seq() == seq + 1, "a subscriber's events have no gap and no repeat");
    seq++;
    session.deliver(frame);
  }

  /**
   * What a cursor from elsewhere lacks may be of any age, in the tail as in the log, until it has
   * reached both this head and the feed's.
   */
  private void startBehind(Cursor head) {
    completeAsOfNanos = UNKNOWN_NANOS;
    milestoneSeq = Math.max(head.seq(), feed.head());
  }

  private void accept(Cursor head) {
    answer(new Frame.Subscribed(feed.topic, new Cursor(epoch, seq), head.seq(), quietSince(head)));
  }

  private void reset(Cursor head, Frame.Reason reason) {
    epoch = head.epoch();
    seq = milestoneSeq = head.seq();
    answer(new Frame.Reset(feed.topic, head, reason, quietSince(head)));
  }

  private Epoch quietSince(Cursor head) {
    return session.topics().quietSince(feed.topic, head);
  }

  private void answer(Frame frame) {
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
