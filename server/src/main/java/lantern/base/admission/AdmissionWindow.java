package lantern.base.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How many bytes one door may have on their way to one home.
 *
 * <p>The window is {@code floor + rate × (base + slack)}. The rate is what the home stores for this
 * door. The base is how long an answer takes, less the time that its leader says it queued. By
 * Little's law the window grows until the queues behind the door hold the slack, and no further.
 *
 * <p>A <b>calm</b> door has more slack, so a burst only delays publishes. An <b>overloaded</b> one
 * is refusing. Both allow for {@link Jitter} and a {@link Shortfall}. See design/overload.md.
 */
final class AdmissionWindow {
  /** No publish waits at a door for longer, so that its refusal comes within a second. */
  static final long PATIENCE_NANOS = MILLISECONDS.toNanos(700);

  /** The least slack. A slower home's is its base, so that its window grows as fast. */
  static final long SLACK_NANOS = MILLISECONDS.toNanos(40);

  private static final long CALM_SLACK_NANOS = MILLISECONDS.toNanos(120);

  /** The slack is at least so many times the jitter, since some seconds are worse than others. */
  private static final int JITTER_TIMES = 3;

  /** With the base on top, answers still come well before their deadline. */
  private static final long JITTER_SLACK_MAX_NANOS = MILLISECONDS.toNanos(1400);

  /** Every door's floor stands in the home's queue. It evens out the doors' shares. */
  private static final long FLOOR_BYTES = 32 << 10;

  private static final long CALM_FLOOR_BYTES = 256 << 10;

  /** Another region has doors of its own, and a long way to fill. */
  private static final long CALM_FLOOR_ABROAD_BYTES = 2 << 20;

  /** The window while no queue is reported, as by leaders of 0.7.0, and a new door's least. */
  private static final long FIXED_BYTES = 2560 << 10;

  // A new door's home may be cold, and its usual load is unknown. It is new until it has stored
  // the first amount and met no queue for this long, has stored the second, or is overloaded.
  private static final long WARM_NANOS = MILLISECONDS.toNanos(1000);
  private static final long WARM_BYTES = 256 << 10;
  private static final long SURELY_WARM_BYTES = 16 << 20;

  /** An overloaded door lets in no more than the home should write well before its deadline. */
  private static final long IN_TIME_NANOS = MILLISECONDS.toNanos(2000);

  /** Light parties may have this much of their load inside, which is all that can be in time. */
  private static final long LIGHT_NANOS = MILLISECONDS.toNanos(3000);

  /** An overload outlasts its last refusals by as long as clients are told to wait. */
  private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(1000);

  /** So many bytes stored make up for one refused. Else an overload's short line would renew it. */
  private static final int STORED_PER_REFUSED = 8;

  /** Averages span what is inside, or what is stored in this time, but at most about a second. */
  private static final long AVERAGED_NANOS = MILLISECONDS.toNanos(50);

  /**
   * How a request went in.
   *
   * @param storedBytes what the door had seen stored by then
   */
  record Entry(long askedAtNanos, long atNanos, long storedBytes) {}

  private final boolean isAbroad;
  private final Shortfall shortfall;
  private final Jitter jitter = new Jitter();

  /** In bytes stored a nanosecond. */
  private double rate;

  private long baseNanos;
  private long answerNanos;
  private long requestBytes;
  private long slackBeforeFloodNanos;
  private long insideBytes;
  private long storedBytes;

  /** What may be refused before that is a sign of an overload. */
  private long allowedRefusedBytes;

  private long overloadedUntilNanos;

  private boolean isNew = true;
  private long queuedAtNanos;

  private long reportedAtBytes;

  AdmissionWindow(boolean isAbroad, long nowNanos) {
    this.isAbroad = isAbroad;
    this.shortfall = new Shortfall(nowNanos);
    this.overloadedUntilNanos = nowNanos;
  }

  boolean hasRoom(long nowNanos) {
    long stuckBytes =
        shortfall.stuckBytes(insideBytes, Math.max(PATIENCE_NANOS, answerNanos), nowNanos);
    long excusedBytes = shortfall.isFlooded(nowNanos) ? 0 : shortfall.excusedBytes(nowNanos);
    long bytes =
        isOverloaded(nowNanos) ? overloadedBytes(excusedBytes) : calmBytes() + excusedBytes;
    return insideBytes - stuckBytes < bytes;
  }

  /** Retries leave half of the slack free, or first attempts would be refused for their sake. */
  boolean hasRoomForRetries() {
    return insideBytes <= bytes(0, slackNanos(SLACK_NANOS) / 2);
  }

  /** A flood has half the slack or less, since light projects wait in its queue. */
  boolean hasRoomBesideTheLight(long nowNanos) {
    boolean givesWay = isOverloaded(nowNanos) && shortfall.isFlooded(nowNanos);
    if (!givesWay) return hasRoom(nowNanos);
    // Jitter that came with the flood may well be its own doing.
    long slackNanos =
        Math.min(slackNanos(SLACK_NANOS / 2), Math.max(PATIENCE_NANOS, slackBeforeFloodNanos));
    return insideBytes < bytes(floorBytes(), slackNanos / 2);
  }

  /**
   * Those who could not fill the home need not wait for a flood's bytes, however slow it is.
   *
   * @param lightRate what they offer, in bytes a nanosecond
   */
  boolean hasRoomForTheLight(long lightBytes, double lightRate) {
    return lightBytes < calmBytes() + (long) (lightRate * LIGHT_NANOS);
  }

  /** An overloaded home's line holds the least slack of work. */
  long lineBytes() {
    return bytesStoredIn(SLACK_NANOS);
  }

  long insideBytes() {
    return insideBytes;
  }

  /** How long a request that goes in now can expect to be inside. */
  long expectedNanos() {
    return answerNanos;
  }

  /** Answers are slow for no queue's fault, so the window needs a waiter's patience to grow. */
  boolean hasLongBase() {
    return baseNanos > PATIENCE_NANOS / 2;
  }

  /** The home stores less than it usually does, under a load that it usually takes. */
  boolean isHomeSlow(long nowNanos) {
    return !shortfall.isFlooded(nowNanos) && shortfall.excusedBytes(nowNanos) > CALM_FLOOR_BYTES;
  }

  boolean isOverloaded(long nowNanos) {
    return nowNanos - overloadedUntilNanos < 0;
  }

  void noteOffered(long bytes, long nowNanos) {
    shortfall.noteOffered(bytes, nowNanos);
  }

  void noteOverload(long nowNanos) {
    overloadedUntilNanos = nowNanos + OVERLOAD_NANOS;
    allowedRefusedBytes = 0;
    if (isNew && shortfall.isFlooded(nowNanos)) shortfall.forget();
    isNew = false;
  }

  /** The first refusal begins an overload, and many keep it going. */
  void noteRefused(long bytes, long nowNanos) {
    allowedRefusedBytes -= bytes;
    if (!isOverloaded(nowNanos) || allowedRefusedBytes < 0) noteOverload(nowNanos);
  }

  /**
   * A far home's own door has refused these, or a queue has let them wait out their patience. Other
   * refusals from inside are for one topic or project, and say nothing of the home. Nor do a few.
   */
  void noteRefusedInside(long bytes, Entry entry, long nowNanos) {
    if (!isAbroad && nowNanos - entry.atNanos <= PATIENCE_NANOS) return;
    allowedRefusedBytes -= bytes;
    if (allowedRefusedBytes < 0) noteOverload(nowNanos);
  }

  Entry noteIn(long bytes, long askedAtNanos, long nowNanos) {
    if (insideBytes == 0) shortfall.clear(nowNanos);
    insideBytes += bytes;
    return new Entry(askedAtNanos, nowNanos, storedBytes);
  }

  void noteOut(long bytes) {
    insideBytes -= bytes;
  }

  /**
   * Call it after {@link #noteOut}.
   *
   * @param queuedMillis see {@link Outcome.Stored}
   */
  void noteStored(long bytes, Entry entry, int queuedMillis, long nowNanos) {
    long tookNanos = Math.max(1, nowNanos - entry.atNanos);
    boolean isFirst = storedBytes == 0;
    storedBytes += bytes;
    long spanBytes = Math.max(insideBytes + bytes, bytesStoredIn(AVERAGED_NANOS));
    long sinceNanos = Math.min(MILLISECONDS.toNanos(250), nowNanos - shortfall.movedAtNanos());
    double weight = isFirst ? 1 : Math.max(bytes / (2.0 * spanBytes), sinceNanos / 1e9);
    rate += weight * ((double) (storedBytes - entry.storedBytes) / tookNanos - rate);
    answerNanos += (long) (weight * (tookNanos - answerNanos));
    requestBytes += (long) (weight * (bytes - requestBytes));
    if (queuedMillis != Outcome.Stored.UNTOLD) {
      long unqueuedNanos = nowNanos - entry.askedAtNanos - MILLISECONDS.toNanos(queuedMillis);
      baseNanos += (long) (weight * (Math.clamp(unqueuedNanos, 0, tookNanos) - baseNanos));
      reportedAtBytes = storedBytes;
    }
    allowedRefusedBytes =
        Math.min(
            allowedRefusedBytes + bytes / STORED_PER_REFUSED,
            bytesStoredIn(OVERLOAD_NANOS) / STORED_PER_REFUSED);
    jitter.noteAnswer(tookNanos, answerNanos, baseNanos, sinceNanos);
    if (!shortfall.isFlooded(nowNanos)) slackBeforeFloodNanos = jitterSlackNanos();
    boolean hasQueue = Math.max(answerNanos, tookNanos) - baseNanos > SLACK_NANOS;
    if (hasQueue || isFirst) queuedAtNanos = nowNanos;
    isNew &= storedBytes < (nowNanos - queuedAtNanos > WARM_NANOS ? WARM_BYTES : SURELY_WARM_BYTES);
    shortfall.learn(isOverloaded(nowNanos), hasQueue, jitter.isQueueStanding(), isNew, nowNanos);
    long usualBytes = (long) (shortfall.usualRate() * baseNanos);
    shortfall.noteStored(bytes, Math.max(0, insideBytes + bytes - usualBytes), nowNanos);
  }

  /** Jitter and a shortfall often excuse the same bytes, so only the larger counts. */
  private long overloadedBytes(long excusedBytes) {
    long inTimeBytes = Math.min(excusedBytes, bytesStoredIn(IN_TIME_NANOS - baseNanos));
    return bytes(floorBytes(), slackNanos(SLACK_NANOS))
        + Math.max(0, inTimeBytes - bytesStoredIn(jitterSlackNanos()));
  }

  private long calmBytes() {
    long bytes =
        bytes(isAbroad ? CALM_FLOOR_ABROAD_BYTES : CALM_FLOOR_BYTES, slackNanos(CALM_SLACK_NANOS));
    return isNew ? Math.max(FIXED_BYTES, bytes) : bytes;
  }

  private long bytes(long floorBytes, long slackNanos) {
    boolean isTold = reportedAtBytes > 0 && storedBytes - reportedAtBytes < FIXED_BYTES;
    return isTold ? floorBytes + bytesStoredIn(baseNanos + slackNanos) : FIXED_BYTES;
  }

  /** A request waits for the slowest of its lanes, so with one at a time the others would idle. */
  private long floorBytes() {
    return Math.clamp(3 * requestBytes, FLOOR_BYTES, CALM_FLOOR_BYTES);
  }

  private long slackNanos(long leastNanos) {
    return Math.max(Math.clamp(baseNanos, leastNanos, PATIENCE_NANOS), jitterSlackNanos());
  }

  private long jitterSlackNanos() {
    return Math.min(JITTER_TIMES * jitter.nanos(), JITTER_SLACK_MAX_NANOS);
  }

  private long bytesStoredIn(long nanos) {
    return (long) (rate * Math.max(0, nanos));
  }
}
