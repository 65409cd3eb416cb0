package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import lantern.base.topic.Topics;
import org.jspecify.annotations.Nullable;

/**
 * One session's reads of the log: which subscriptions want a page, and how many may have one.
 *
 * <p>A session with a full socket starts no read and soon loses its pages, while a subscription
 * that sends from memory is always ready. So when those have stalled the socket, pages are owed as
 * many bytes as one write takes.
 */
final class Paging {
  static final int NO_TICKET = 0;

  private static final Comparator<Subscription> BY_TICKET =
      (one, other) -> one.ticket - other.ticket;

  private static final int FIRST_WINDOW = 32;

  /** The longest that a drained socket is kept free for pages. */
  private static final long OWED_NANOS = SECONDS.toNanos(2);

  private static final int OWED_BYTES = 20 << 10;

  /** Even a page with no event leads to a frame. */
  private static final int FRAME_BYTES = 32;

  private final Session session;
  private final Delivery delivery;

  // Whose budget its pages count against. These change only while it has none.
  private Replays replays;
  private String project = "";

  /** Absent while empty, as it is on nearly every connection. */
  private @Nullable Queue<Subscription> wanting;

  /** Odd, so that it is never {@link #NO_TICKET}. It may wrap round. */
  private int lastTicket = 1;

  /** Pages asked for and not yet sent or dropped. */
  private int pages;

  /** Of those, the ones that have yet to come. */
  private int onTheWay;

  /** The most pages. It grows while the client keeps up, and shrinks when it is found stalled. */
  private int window = FIRST_WINDOW;

  // Of the pages that have come. See Replays.count.
  private int heldBytes;
  private int heldLongBytes;
  private boolean isParked;

  private boolean isInLine;

  private boolean hadLastTurn;
  private int owedBytes;
  private long drainedNanos;

  /** The socket was kept free in vain for the pages that are on their way, and is not again. */
  private boolean isOverdue;

  Paging(Session session, Delivery delivery) {
    this.session = session;
    this.delivery = delivery;
    this.replays = delivery.narrowReplays;
  }

  boolean isIdle() {
    return wanting == null && pages == 0;
  }

  /** Whether a turn that needs no page may go by without being noted here. */
  boolean isAtRest() {
    return isIdle() && owedBytes == 0 && !hadLastTurn;
  }

  boolean hasPages() {
    return pages > 0;
  }

  boolean hasPagesOnTheWay() {
    return onTheWay > 0;
  }

  void want(Subscription subscription) {
    session.noteErrand();
    if (wanting == null) wanting = new PriorityQueue<>(8, BY_TICKET);
    if (subscription.ticket == NO_TICKET) subscription.ticket = (lastTicket += 2);
    wanting.add(subscription);
    joinLine();
  }

  private void joinLine() {
    if (isInLine || wanting == null || !session.canSend()) return;
    isInLine = true;
    if (pages == 0) project = session.project();
    replays.enqueue(project, this);
  }

  void startReads() {
    isInLine = false;
    if (wanting == null) return;
    boolean isBroad = wanting.size() + pages > FIRST_WINDOW;
    Replays fitting = isBroad ? delivery.broadReplays : delivery.narrowReplays;
    if (pages == 0 && !fitting.equals(replays)) {
      replays = fitting;
      joinLine();
      return;
    }
    if (isBroad && !fitting.equals(replays)) return; // It moves once its pages are sent.
    while (wanting != null && pages < window && session.canSend()) {
      Subscription subscription = wanting.remove();
      if (wanting.isEmpty()) wanting = null;
      read(subscription);
    }
  }

  /** Counts a page that has come. False if it had better be read again later. */
  boolean hold(Topics.Page page) {
    if (--onTheWay == 0) session.sendWhatIsDue();
    if (isOverdue) {
      // It still goes first.
      owedBytes = FRAME_BYTES;
      drainedNanos = delivery.nowNanos();
      isOverdue = onTheWay > 0;
    }
    boolean hasRoom = replays.hasRoom(project, isParked);
    count(page, 1);
    return hasRoom;
  }

  void release(Topics.Page page) {
    pages--;
    count(page, -1);
    joinLine();
  }

  /** The session's socket is full. False if its pages had better be dropped. */
  boolean park() {
    boolean hasRoom = heldBytes == 0 || replays.hasRoom(project, true);
    setParked(true);
    return hasRoom;
  }

  void unpark() {
    setParked(false);
    if (owedBytes == OWED_BYTES) drainedNanos = delivery.nowNanos();
    joinLine();
    // Before its next turn can fill the socket again.
    if (isInLine) replays.start(1);
  }

  /** Returns whether those who need pages go first in it. */
  boolean beginTurn(long nowNanos) {
    hadLastTurn = false;
    if (owedBytes > 0 && nowNanos - drainedNanos >= OWED_NANOS) {
      isOverdue = onTheWay > 0;
      owedBytes = 0;
    }
    return owedBytes > 0;
  }

  /** All who need a page have asked for it. */
  void noteAllAsked() {
    if (isIdle()) owedBytes = 0;
  }

  void noteSending(Topics.Page page) {
    hadLastTurn = true;
    if (owedBytes > 0) owedBytes = (int) Math.max(0, owedBytes - page.heapBytes() - FRAME_BYTES);
  }

  /** Whether the socket is kept free for a page that has yet to come. */
  boolean holdsOthersBack() {
    return owedBytes > 0 && !isIdle() && pages == onTheWay;
  }

  void noteKeepingUp() {
    // The first in line is paid first, however much quicker the others' reads would be.
    if (wanting != null && owedBytes < OWED_BYTES)
      window = Math.min(Session.MAX_TOPICS, window + 1);
  }

  void noteStalled() {
    window = 1;
    if (owedBytes == 0 && !isOverdue && !hadLastTurn && !isIdle()) owedBytes = OWED_BYTES;
  }

  private void read(Subscription subscription) {
    Topics.Read read = subscription.nextRead();
    if (read == null) return;
    pages++;
    onTheWay++;
    replays.read(subscription, read);
  }

  private void count(Topics.Page page, int sign) {
    int bytes = Math.toIntExact(page.heapBytes());
    int longBytes = bytes < Subscription.PAGE_MIN_BYTES ? 0 : bytes;
    heldBytes += sign * bytes;
    heldLongBytes += sign * longBytes;
    replays.count(project, sign * (long) bytes, sign * (long) longBytes, isParked);
  }

  private void setParked(boolean parked) {
    replays.count(project, -heldBytes, -heldLongBytes, isParked);
    isParked = parked;
    replays.count(project, heldBytes, heldLongBytes, isParked);
  }
}
