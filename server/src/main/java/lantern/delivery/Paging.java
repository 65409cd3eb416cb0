package lantern.delivery;

import java.util.ArrayDeque;
import lantern.topic.Topics;
import org.jspecify.annotations.Nullable;

/** One session's reads of the log: which subscriptions want a page, and how many may have one. */
final class Paging {
  private static final int FIRST_WINDOW = 32;

  private final Session session;
  private final Delivery delivery;

  /** Changes only while it has no pages. */
  private Replays replays;

  /** Absent while empty, as it is on nearly every connection. */
  private @Nullable ArrayDeque<Subscription> wanting;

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

  Paging(Session session, Delivery delivery) {
    this.session = session;
    this.delivery = delivery;
    this.replays = delivery.narrowReplays;
  }

  boolean isIdle() {
    return wanting == null && pages == 0;
  }

  boolean hasPages() {
    return pages > 0;
  }

  boolean hasPagesOnTheWay() {
    return onTheWay > 0;
  }

  void want(Subscription subscription) {
    if (wanting == null) wanting = new ArrayDeque<>(8);
    wanting.addLast(subscription);
    joinLine();
  }

  private void joinLine() {
    if (isInLine || wanting == null || !session.canSend()) return;
    isInLine = true;
    replays.enqueue(this);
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
      Subscription subscription = wanting.removeFirst();
      if (wanting.isEmpty()) wanting = null;
      read(subscription, Subscription.PAGE_MAX_EVENTS);
    }
  }

  /**
   * Reads one event for each new cursor that has waited long for its turn, whatever the window and
   * the budget. That has it judged, so that it cannot expire while it waits.
   */
  void readForOverdueCursors(long nowNanos) {
    if (wanting == null) return;
    var overdue = wanting.stream().filter(one -> one.isOverdue(nowNanos)).toList();
    wanting.removeIf(one -> one.isOverdue(nowNanos));
    if (wanting.isEmpty()) wanting = null;
    overdue.forEach(subscription -> read(subscription, 1));
  }

  /** Counts a page that has come. False if it had better be read again later. */
  boolean hold(Topics.Page page) {
    if (--onTheWay == 0) session.sendWhatIsDue();
    boolean hasRoom = replays.hasRoom(isParked);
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
    boolean hasRoom = heldBytes == 0 || replays.hasRoom(true);
    setParked(true);
    return hasRoom;
  }

  void unpark() {
    setParked(false);
    joinLine();
  }

  void noteKeepingUp() {
    if (wanting != null) window = Math.min(Session.MAX_TOPICS, window + 1);
  }

  void noteStalled() {
    window = 1;
  }

  private void read(Subscription subscription, int maxEvents) {
    Topics.Read read = subscription.nextRead(maxEvents);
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
    replays.count(sign * (long) bytes, sign * (long) longBytes, isParked);
  }

  private void setParked(boolean parked) {
    replays.count(-heldBytes, -heldLongBytes, isParked);
    isParked = parked;
    replays.count(heldBytes, heldLongBytes, isParked);
  }
}
