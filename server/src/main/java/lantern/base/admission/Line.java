package lantern.base.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import lantern.base.fairness.FairQueue;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait at one door for one home's {@link AdmissionWindow}. Projects take turns.
 */
final class Line {
  /** While the home is overloaded, a request that has waited this long is refused. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(80);

  /** The line is full once it holds what the home stores in this time. */
  private static final long FULL_NANOS = MILLISECONDS.toNanos(20);

  /** A light party has the next turn, so it waits only if the whole home does. */
  private static final long LIGHT_PATIENCE_NANOS = MILLISECONDS.toNanos(700);

  /**
   * With no overload, only a stall keeps one waiting this long. It goes in, to be answered there.
   */
  private static final long STALL_NANOS = MILLISECONDS.toNanos(1000);

  /** A home that has stored nothing for this long may be lost, and should be free to say so. */
  private static final long SILENT_NANOS = MILLISECONDS.toNanos(1500);

  /** Retries get their turn once first attempts have all found room for this long. */
  private static final long RETRIES_WAIT_NANOS = MILLISECONDS.toNanos(100);

  /** A project that has had the line to itself for this long delays nobody. */
  private static final long ALONE_NANOS = MILLISECONDS.toNanos(1000);

  /**
   * Light parties may have this much inside however full the window is. A flood's bytes can fill it
   * for seconds, behind a thin link that the light ones would cross at once.
   */
  private static final long LIGHT_RESERVE_BYTES = 64 << 10;

  private static final long SWEEP_EVERY_NANOS = MILLISECONDS.toNanos(10);

  /**
   * @param askedAtNanos when its client's request was read, wherever that was
   * @param cameAtNanos when it reached this process
   */
  record Waiter(
      Party party,
      long bytes,
      long askedAtNanos,
      long cameAtNanos,
      AdmissionController.Caller caller) {}

  final AdmissionWindow window;

  private final FairQueue<Party, Waiter> waiters = new FairQueue<>();
  private final Demand demand;
  private long insideBytes;
  private long insideLightBytes;

  /** When something was last stored, or went in while nothing was inside. */
  private long movedAtNanos;

  private long sweepAtNanos;
  private long retriesFromNanos;
  private long sharedUntilNanos;
  private @Nullable Party lastIn;

  Line(boolean isAbroad, long nowNanos) {
    this.window = new AdmissionWindow(isAbroad, waiters::size, () -> insideBytes, nowNanos);
    this.demand = new Demand(nowNanos);
    this.sweepAtNanos = this.retriesFromNanos = this.sharedUntilNanos = nowNanos;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Any party's request would go straight in. */
  boolean isOpen(long nowNanos) {
    return isEmpty() && insideBytes < window.bytes(1, nowNanos);
  }

  /**
   * Whether to refuse a request at once, which only an overloaded home does, and not to a light
   * party. That is if it has waited too long just to be read, or the line is full and its party has
   * more than an equal part. Retries give way, so that those who are served are served in time.
   */
  boolean turnsAway(Party party, long bytes, boolean isRetry, long cameAtNanos, long nowNanos) {
    if (!window.isOverloaded(nowNanos)) return false;
    demand.advanceTo(nowNanos);
    var own = demand.of(party);
    if (demand.isLight(own)) return false;
    long fullBytes = window.bytesStoredIn(FULL_NANOS);
    boolean isRefused =
        nowNanos - cameAtNanos > PATIENCE_NANOS
            || (isRetry && !hasRoomForRetries(nowNanos))
            || (waiters.size() > fullBytes && own.waiting * demand.parties() > fullBytes);
    if (!isRefused) return false;
    demand.noteOffered(own, bytes);
    if (isRetry) {
      window.noteRetryRefused(bytes);
    } else {
      window.noteRefused(bytes);
      retriesFromNanos = nowNanos + RETRIES_WAIT_NANOS;
    }
    return true;
  }

  /** Takes note of a request, and says whether it need not wait. */
  boolean letsStraightIn(Waiter waiter, long nowNanos) {
    demand.advanceTo(nowNanos);
    var own = demand.of(waiter.party);
    boolean isNext = isEmpty() || (own.waiting == 0 && demand.isLight(own));
    demand.noteOffered(own, waiter.bytes);
    return isNext && hasRoomFor(waiter.party, nowNanos);
  }

  void add(Waiter waiter) {
    waiters.add(waiter.party, waiter, waiter.bytes);
    demand.of(waiter.party).waiting += waiter.bytes;
  }

  /** The one whose turn it is, if the window has room for it. */
  @Nullable Waiter takeNext(long nowNanos) {
    if (isEmpty() || !hasRoomFor(waiters.nextParty(), nowNanos)) return null;
    var next = waiters.takeNext().item();
    demand.of(next.party).waiting -= next.bytes;
    return next;
  }

  List<Waiter> takeOverdue(long nowNanos) {
    if (isEmpty() || nowNanos - sweepAtNanos < 0) return List.of();
    sweepAtNanos = nowNanos + SWEEP_EVERY_NANOS;
    var overdue = waiters.takeIf(waiter -> isOverdue(waiter, nowNanos));
    overdue.forEach(waiter -> demand.of(waiter.party).waiting -= waiter.bytes);
    return overdue;
  }

  long sweepAtNanos() {
    return sweepAtNanos;
  }

  /**
   * @param bytes as parsed, which is more than the waiter's text
   * @return whether its party is light, for {@link #noteOut}
   */
  boolean noteIn(Waiter waiter, long bytes, long nowNanos) {
    if (lastIn != null && !lastIn.equals(waiter.party)) sharedUntilNanos = nowNanos + ALONE_NANOS;
    lastIn = waiter.party;
    var own = demand.of(waiter.party);
    boolean isLight = demand.isLight(own);
    demand.noteAdmitted(own, waiter.bytes);
    own.inside += bytes;
    if (insideBytes == 0) movedAtNanos = nowNanos;
    insideBytes += bytes;
    if (isLight) insideLightBytes += bytes;
    return isLight;
  }

  void noteOut(Party party, long bytes, boolean wasLight) {
    demand.of(party).inside -= bytes;
    insideBytes -= bytes;
    if (wasLight) insideLightBytes -= bytes;
  }

  void noteStored(long bytes, long aheadBytes, long waitedNanos, long insideNanos, long nowNanos) {
    movedAtNanos = nowNanos;
    window.noteStored(bytes, aheadBytes, waitedNanos, insideNanos, nowNanos);
  }

  long insideBytes() {
    return insideBytes;
  }

  /** Waiting or inside. */
  long heldBytes() {
    return waiters.size() + insideBytes;
  }

  private boolean isOverdue(Waiter waiter, long nowNanos) {
    long waitedNanos = nowNanos - waiter.cameAtNanos;
    if (!window.isOverloaded(nowNanos)) return waitedNanos > STALL_NANOS;
    if (waitedNanos <= PATIENCE_NANOS) return false;
    return waitedNanos > LIGHT_PATIENCE_NANOS || !demand.isLight(demand.of(waiter.party));
  }

  /** They leave some of the window free, or first attempts would be refused for their sake. */
  private boolean hasRoomForRetries(long nowNanos) {
    return isEmpty()
        && nowNanos - retriesFromNanos >= 0
        && insideBytes < window.bytesForRetries(nowNanos);
  }

  private boolean hasRoomFor(Party party, long nowNanos) {
    if (nowNanos - movedAtNanos > SILENT_NANOS && !window.isOverloaded(nowNanos)) return true;
    boolean mayDelayOthers = insideBytes > 0 && !party.isMixed() && nowNanos - sharedUntilNanos < 0;
    double share = mayDelayOthers ? (double) demand.of(party).inside / insideBytes : 0;
    return insideBytes < window.bytes(share, nowNanos)
        || (insideLightBytes < LIGHT_RESERVE_BYTES && demand.isLight(demand.of(party)));
  }
}
