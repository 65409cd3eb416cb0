package lantern.delivery;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import lantern.topic.Cursor;
import lantern.topic.Freshness;
import lantern.topic.Topics;

/**
 * Gives the sessions of one thread their turns, first come first served.
 *
 * <p>A session's frames are chosen only when its turn comes. So the busier the thread, the longer
 * the line, and the more frames share each write: load lowers the cost of a delivery.
 */
public final class Delivery {
  /** The longest that the owner may go without calling {@link #work}. */
  public static final Duration TICK = Duration.ofMillis(100);

  /** A cursor is judged within this of its arrival, so events must outlive retention by as much. */
  public static final Duration JUDGES_WITHIN = Duration.ofMillis(1500);

  private static final int TICKS_PER_REVIEW = 5;

  // Live delivery goes first: while any of it waits, sessions that are catching up get a small
  // share.
  private static final int LIVE_TURNS = 128;
  private static final int OTHER_TURNS_WHEN_IDLE = 32;
  private static final int OTHER_TURNS_WHEN_BUSY = 16;

  final Counts counts = new Counts();

  final Feeds feeds;

  // Sessions that replay many topics at once have a budget apart, so that nobody waits for them.
  final Replays narrowReplays;
  final Replays broadReplays;

  /** A subscription whose cursor came past the replica's head, and perhaps past the home's. */
  record Ahead(Subscription subscription, Cursor presented) {}

  final List<Ahead> ahead = new ArrayList<>();

  /** How long the last event that was sent from a tail had waited there. */
  long liveWaitNanos;

  /** One round is reviewed each tick. A session stays in its round, so its reviews keep time. */
  private final List<Bag<Session>> rounds =
      Stream.generate(Bag<Session>::new).limit(TICKS_PER_REVIEW).toList();

  private final Topics topics;
  private final Runnable wake;
  private final Inbox inbox;
  private final Tails tails;
  private final Linger linger = new Linger();
  private final ArrayDeque<Session> live = new ArrayDeque<>();
  private final ArrayDeque<Session> catchingUp = new ArrayDeque<>();
  private long nowNanos;
  private long nextTickNanos;
  private int ticks;
  private long liveTurns;

  /**
   * @param tailsBytes recent events kept for sessions that await a turn; the rest are read again
   * @param wake asks, from any thread, for a call to {@link #work} soon. It must not make the call
   *     itself.
   */
  public Delivery(
      Topics topics, Freshness freshness, long tailsBytes, Runnable wake, long nowNanos) {
    this.topics = topics;
    this.wake = wake;
    this.inbox = new Inbox(wake);
    this.tails = new Tails(tailsBytes);
    this.feeds = new Feeds(topics, freshness, inbox, tails);
    // Pages overlap and share their events, so they take less memory than they count for.
    this.narrowReplays = new Replays(topics, inbox, 3 * tailsBytes);
    this.broadReplays = new Replays(topics, inbox, tailsBytes);
    this.nowNanos = nowNanos;
    this.nextTickNanos = nowNanos;
  }

  public Session open(Outlet outlet, long nowNanos) {
    var round = Collections.min(rounds, Comparator.comparingInt(Bag::size));
    var session = new Session(this, round, outlet, nowNanos);
    round.add(session);
    return session;
  }

  /** Does a bounded amount of work, and returns whether more is waiting. */
  public boolean work(long nowNanos) {
    // If the clock has leapt, standings seem to have leapt with it until the home is heard again.
    if (nowNanos - this.nowNanos > Certainty.SLACK_NANOS)
      ahead.forEach(one -> one.subscription.presentAgain(nowNanos));
    this.nowNanos = nowNanos;
    if (nowNanos - nextTickNanos >= 0) tick();
    else takeNews();
    linger.release(live, LIVE_TURNS, nowNanos);
    liveTurns += Math.min(live.size(), LIVE_TURNS);
    giveTurns(live, LIVE_TURNS);
    int others = live.isEmpty() ? OTHER_TURNS_WHEN_IDLE : OTHER_TURNS_WHEN_BUSY;
    giveTurns(catchingUp, others);
    feeds.setBusy(!live.isEmpty() && tails.isStrained(liveWaitNanos));
    tails.fitBudget(nowNanos);
    narrowReplays.start(others);
    broadReplays.start(others);
    return !isIdle()
        || linger.hasDue(nowNanos)
        || narrowReplays.canStart()
        || broadReplays.canStart();
  }

  /**
   * Lets live events wait for others to share their write.
   *
   * @param maxNanos by when they should all have been sent; 0 for no wait
   * @param turnNanos about how long one write takes
   */
  public void setLinger(long maxNanos, long turnNanos) {
    linger.set(maxNanos, turnNanos);
  }

  /** If so, the owner must call {@link #work} again within milliseconds. */
  public boolean isLingering() {
    return !linger.isEmpty();
  }

  /** How many turns sessions with only live events have had since the last call. */
  public long takeLiveTurns() {
    long turns = liveTurns;
    liveTurns = 0;
    return turns;
  }

  public Tally tally() {
    return counts.tally();
  }

  long nowNanos() {
    return nowNanos;
  }

  void enqueue(Session session, boolean isLive) {
    if (isIdle()) wake.run();
    (isLive ? live : catchingUp).addLast(session);
  }

  /** For a session that was up to date until this call to {@link #work}. */
  void enqueueForNews(Session session) {
    if (linger.isOn()) linger.add(session, nowNanos);
    else enqueue(session, true);
  }

  private boolean isIdle() {
    return live.isEmpty() && catchingUp.isEmpty();
  }

  private void giveTurns(ArrayDeque<Session> line, int turns) {
    for (int i = 0; i < turns && !line.isEmpty(); i++) line.removeFirst().takeTurn(nowNanos);
  }

  private void takeNews() {
    inbox.drain(nowNanos);
    feeds.announce();
  }

  private void tick() {
    // Keeps to the grid, so that an owner who calls once a tick, a little early or late, misses
    // none.
    nextTickNanos += ((nowNanos - nextTickNanos) / TICK.toNanos() + 1) * TICK.toNanos();
    boolean idle = isIdle() && linger.isEmpty();
    if (idle || ticks == 0) tails.age(idle, nowNanos);
    boolean badNews = feeds.refreshHomes(this::takeNews, nowNanos);
    narrowReplays.retryPostponed();
    ahead.removeIf(one -> one.subscription.judgeAhead(one.presented, topics));
    ticks = (ticks + 1) % TICKS_PER_REVIEW;
    // Good news waits for its round, so a lag that hovers at the limit cannot flood the sockets.
    for (var round : badNews ? rounds : List.of(rounds.get(ticks))) {
      for (int i = 0; i < round.size(); i++) round.get(i).review(nowNanos);
    }
  }
}
