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

  void joinLine() {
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
      Topics.Read read = subscription.nextRead();
      if (read == null) continue;
      pages++;
      onTheWay++;
      replays.read(subscription, read);
    }
  }

  /** Counts a page that has come. False if it had better be read again later. */
  boolean hold(Topics.Page page) {
    if (--onTheWay == 0) session.sendWhatIsDue();
    return replays.hold(page);
  }

  void release(Topics.Page page) {
    pages--;
    replays.release(page);
    joinLine();
  }

  void noteKeepingUp() {
    if (wanting != null) window = Math.min(Session.MAX_TOPICS, window + 1);
  }

  void noteStalled() {
    window = 1;
  }
}
