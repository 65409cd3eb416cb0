package lantern.base.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import lantern.base.fairness.FairQueue;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait at one door for one home's {@link AdmissionWindow}. Projects take turns.
 */
final class Line {
  /** An overloaded home's line holds one slack of work. Who has waited for two is refused. */
  private static final long OVERDUE_NANOS = 2 * AdmissionWindow.SLACK_NANOS;

  /** The far home may still refuse it, a round trip later. */
  private static final long PATIENCE_ABROAD_NANOS = MILLISECONDS.toNanos(450);

  /** For the wait and the expected time inside. The rest of a second is for slower answers. */
  private static final long ANSWER_NANOS = MILLISECONDS.toNanos(800);

  /** A slow home answers in bunches, so its line must outlast the gap between two. */
  private static final long LEAST_PATIENCE_NANOS = MILLISECONDS.toNanos(250);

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
  private final long patienceNanos;
  private long insideLightBytes;

  private long sweepAtNanos;

  /** Retries get their turn once first attempts have all found room for an answer's time. */
  private long retriesFromNanos;

  Line(boolean isAbroad, long nowNanos) {
    this.window = new AdmissionWindow(isAbroad, nowNanos);
    this.patienceNanos = isAbroad ? PATIENCE_ABROAD_NANOS : AdmissionWindow.PATIENCE_NANOS;
    this.demand = new Demand(nowNanos);
    this.sweepAtNanos = this.retriesFromNanos = nowNanos;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Any party's request would go straight in. */
  boolean isOpen(long nowNanos) {
    return isEmpty() && hasRoomForAnyone(nowNanos);
  }

  /**
   * Whether to refuse a request at once, which only an overloaded home does, and not to a light
   * party. That is if it has waited too long just to be read, or the line is full and its party has
   * more than an equal part. Retries give way, so that those who are served are served in time.
   */
  boolean turnsAway(Party party, long bytes, boolean isRetry, long cameAtNanos, long nowNanos) {
    if (!window.isOverloaded(nowNanos)) return false;
    demand.advanceTo(nowNanos);
    if (isRetry) demand.noteRetry(bytes);
    var own = demand.of(party);
    if (demand.isLight(own)) return false;
    long fullBytes = window.lineBytes();
    boolean isRefused =
        nowNanos - cameAtNanos > OVERDUE_NANOS
            || (isRetry && !hasRoomForRetries(nowNanos))
            || (isShort(nowNanos)
                && waiters.size() > fullBytes
                && own.waiting * demand.parties() > fullBytes);
    if (!isRefused) return false;
    demand.noteOffered(own, bytes);
    window.noteRefused(bytes, nowNanos);
    if (isRetry) return true;
    window.noteOffered(bytes, nowNanos);
    retriesFromNanos = nowNanos + Math.max(OVERDUE_NANOS, window.expectedNanos());
    return true;
  }

  /** Takes note of a request, and says whether it need not wait. */
  boolean letsStraightIn(Waiter waiter, long nowNanos) {
    demand.advanceTo(nowNanos);
    var own = demand.of(waiter.party);
    boolean isNext = isEmpty() || (own.waiting == 0 && demand.isLight(own));
    demand.noteOffered(own, waiter.bytes);
    window.noteOffered(waiter.bytes, nowNanos);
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
  boolean noteIn(Waiter waiter, long bytes) {
    var own = demand.of(waiter.party);
    boolean isLight = demand.isLight(own);
    demand.noteInOrOut(own, waiter.bytes);
    own.inside += bytes;
    if (isLight) insideLightBytes += bytes;
    return isLight;
  }

  void noteOut(Waiter waiter, long bytes, boolean wasLight) {
    var own = demand.of(waiter.party);
    demand.noteInOrOut(own, waiter.bytes);
    own.inside -= bytes;
    if (wasLight) insideLightBytes -= bytes;
  }

  /** Waiting or inside. */
  long heldBytes() {
    return waiters.size() + window.insideBytes();
  }

  private boolean isOverdue(Waiter waiter, long nowNanos) {
    if (nowNanos - waiter.cameAtNanos <= OVERDUE_NANOS) return false;
    long waitedNanos = nowNanos - waiter.askedAtNanos;
    if (waitedNanos > patienceNanos) return true;
    boolean wouldBeLate =
        !window.hasLongBase()
            && !window.isHomeSlow(nowNanos)
            && waitedNanos > LEAST_PATIENCE_NANOS
            && waitedNanos + window.expectedNanos() > ANSWER_NANOS;
    return (wouldBeLate || isShort(nowNanos)) && !demand.isLight(demand.of(waiter.party));
  }

  /** Each first attempt that is refused is retried for seconds, so those that fit may wait. */
  private boolean isShort(long nowNanos) {
    return window.isOverloaded(nowNanos)
        && !window.isHomeSlow(nowNanos)
        && !demand.doFirstAttemptsFit();
  }

  private boolean hasRoomForRetries(long nowNanos) {
    return isEmpty() && nowNanos - retriesFromNanos >= 0 && window.hasRoomForRetries();
  }

  private boolean hasRoomFor(Party party, long nowNanos) {
    if (!demand.isLight(demand.of(party))) return hasRoomForAnyone(nowNanos);
    return window.hasRoomForTheLight(insideLightBytes, demand.lightRate())
        || window.hasRoom(nowNanos);
  }

  private boolean hasRoomForAnyone(long nowNanos) {
    return demand.hasLight() ? window.hasRoomBesideTheLight(nowNanos) : window.hasRoom(nowNanos);
  }
}
