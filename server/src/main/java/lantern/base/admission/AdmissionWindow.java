package lantern.base.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.admission.Rounds.Round;
import lantern.base.meter.Streak;
import org.jspecify.annotations.Nullable;

/**
 * How many bytes one door may have on their way to one home.
 *
 * <p>The window is {@code floor + rate × (base + slack)}. The rate is what the home stores for this
 * door, and the base is how long an answer takes with no queue. By Little's law the window grows
 * until the queues behind the door hold the slack, and no further. The base is measured and has no
 * upper limit, so that holds however long a commit takes.
 *
 * <p>A door is in one of three states. <b>Calm</b>, it has more slack, and allows for a {@link
 * Shortfall}, so a burst or an election only delays publishes. <b>Overloaded</b>, it is refusing,
 * and has the plain window. <b>Probing</b>, it is overloaded and holds the window down for a {@link
 * BaseProbe}. See design/overload.md.
 */
final class AdmissionWindow {
  /** No publish waits at a door for longer, so that its refusal comes within a second. */
  static final long PATIENCE_NANOS = MILLISECONDS.toNanos(700);

  /** The least slack. A slower home's is a part of its base, so that its window grows as fast. */
  static final long SLACK_NANOS = MILLISECONDS.toNanos(40);

  private static final double SLACK_PART = 0.6;

  /** With less, one busy leader would hold the whole window, and the others would idle. */
  private static final long FLOOR_BYTES = 256 << 10;

  /** Before the first answer there is no rate to go by, so a burst of this much passes whole. */
  private static final long UNMEASURED_BYTES = 2560 << 10;

  /** Slow first answers may be a cold home's. Then that lasts until so much has gone in. */
  private static final long FIRST_BYTES = 1 << 20;

  /** With less than this inside, a door makes no queue worth the name. */
  private static final long NO_QUEUE_BYTES = 32 << 10;

  private static final long CALM_SLACK_NANOS = MILLISECONDS.toNanos(120);

  /** Another region has doors of its own, and a long way to fill. */
  private static final long CALM_FLOOR_ABROAD_BYTES = 2 << 20;

  /** An overload outlasts its last refusals by as long as clients are told to wait. */
  private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(1000);

  /** Of the rate. If any refusal kept an overload going, its short line would cause the next. */
  private static final double FEW_REFUSALS = 0.125;

  /** Of the best rate. With less on offer, an overload is over at once. */
  private static final double FALLEN_LOAD = 0.25;

  /** What is left of the best rate after a round. */
  private static final double BEST_RATE_FADE = 0.97;

  /**
   * How a request went in.
   *
   * @param aheadBytes what was inside by then
   */
  record Entry(long atNanos, long aheadBytes, boolean wasCalm, Stragglers.Ticket ticket) {}

  private final boolean isAbroad;
  private final Rounds rounds;
  private final Shortfall shortfall;
  private final Stragglers stragglers = new Stragglers();

  // In bytes stored a nanosecond.
  private double rate;
  private double bestRate;

  private boolean hasBeenAnswered;

  /** If not, the overload began before any answer, and its first probe must find the rate too. */
  private boolean hadRate;

  /** What this overload was offered before the present probe. */
  private double offeredRate;

  private final Streak fallen = new Streak();

  /** The last round of an overload was offered over twice the best rate. */
  private boolean isFlood;

  private long baseNanos;
  private long insideBytes;
  private long admittedBytes;
  private long overloadedUntilNanos;

  /** When answers last took about the base. */
  private long confirmedAtNanos;

  /** How often probes have raised the base in this overload. */
  private int raises;

  private @Nullable BaseProbe probe;

  AdmissionWindow(boolean isAbroad, long nowNanos) {
    this.isAbroad = isAbroad;
    this.rounds = new Rounds(nowNanos);
    this.shortfall = new Shortfall(nowNanos);
    this.overloadedUntilNanos = this.confirmedAtNanos = nowNanos;
  }

  /** Whether answers that take this long have met little or no queue. */
  static boolean isNear(long answerNanos, long baseNanos) {
    return answerNanos < baseNanos + slackNanos(baseNanos) / 3;
  }

  boolean hasRoom(long nowNanos) {
    long stuckBytes =
        shortfall.stuckBytes(insideBytes, Math.max(PATIENCE_NANOS, baseNanos), nowNanos);
    if (!isOverloaded(nowNanos)) stuckBytes = Math.max(stuckBytes, stragglers.bytes());
    return insideBytes - stuckBytes < bytes(nowNanos);
  }

  /** Retries leave half of the slack free, or first attempts would be refused for their sake. */
  boolean hasRoomForRetries(long nowNanos) {
    if (probe != null) return insideBytes < bytes(nowNanos) / 4;
    return insideBytes <= bytesStoredIn(baseNanos + slackNanos(baseNanos) / 2);
  }

  /** A flood gives up the least slack, since light projects wait in whatever queue it makes. */
  boolean hasRoomBesideTheLight(long nowNanos) {
    boolean givesWay = isFlood && isOverloaded(nowNanos);
    return hasRoom(nowNanos)
        && (!givesWay || insideBytes < plainBytes() - bytesStoredIn(SLACK_NANOS));
  }

  /** Those who could not fill the home need not wait for a probe, or for a flood's bytes. */
  boolean hasRoomForTheLight(long lightBytes) {
    return lightBytes < plainBytes();
  }

  /** An overloaded home's line holds the least slack of work, and what a probe is keeping out. */
  long lineBytes(long nowNanos) {
    return bytesStoredIn(SLACK_NANOS) + plainBytes() - bytes(nowNanos);
  }

  long insideBytes() {
    return insideBytes;
  }

  /** How long a request that goes in now can expect to be inside. */
  long expectedNanos() {
    return rounds.usualNanos();
  }

  /** Answers are slow even with no queue, so the window needs a waiter's patience to grow. */
  boolean hasLongBase() {
    return baseNanos > PATIENCE_NANOS / 2;
  }

  long roundNanos() {
    return rounds.lengthNanos();
  }

  boolean isOverloaded(long nowNanos) {
    return nowNanos - overloadedUntilNanos < 0;
  }

  void noteOverload(long nowNanos) {
    if (!isOverloaded(nowNanos)) {
      raises = 0;
      isFlood = false;
      bestRate = rate = Math.max(rate, rounds.storedRateSoFar(shortfall.movedAtNanos()));
      hadRate = rate > 0;
      offeredRate = 0;
      probe = new BaseProbe(isAbroad, raises, nowNanos);
    }
    overloadedUntilNanos = nowNanos + OVERLOAD_NANOS;
  }

  /** The first refusal begins an overload, and many keep it going. */
  void noteRefused(long bytes, long nowNanos) {
    rounds.noteRefused(bytes);
    if (!isOverloaded(nowNanos) || rounds.refusedRateSoFar() > FEW_REFUSALS * rate)
      noteOverload(nowNanos);
  }

  /**
   * A far home's own door has refused these, or a queue has let them wait out their patience. Other
   * refusals from inside are for one topic, project or lane, and say nothing of the home.
   */
  void noteRefusedInside(long bytes, Entry entry, long nowNanos) {
    if (isAbroad || (nowNanos - entry.atNanos > PATIENCE_NANOS && !entry.ticket.isOvertaken()))
      noteRefused(bytes, nowNanos);
  }

  Entry noteIn(long bytes, long nowNanos) {
    if (insideBytes == 0) shortfall.clear(nowNanos);
    var entry =
        new Entry(
            nowNanos, insideBytes, !isOverloaded(nowNanos), stragglers.noteIn(bytes, nowNanos));
    insideBytes += bytes;
    admittedBytes += bytes;
    return entry;
  }

  /** It was stored in its turn, so what went in long before it waits for a slower lane. */
  void noteOvertaking(Entry entry) {
    stragglers.noteStored(entry.ticket);
  }

  void noteOut(long bytes, Entry entry) {
    stragglers.noteOut(entry.ticket);
    insideBytes -= bytes;
  }

  /** Call it after {@link #noteOut}. */
  void noteStored(long bytes, Entry entry, long nowNanos) {
    hasBeenAnswered = true;
    shortfall.noteStored(bytes, insideBytes, bestRate, nowNanos);
    if (rounds.endIfDue(calmNanos(), nowNanos) instanceof Round round) learn(round, nowNanos);
    long tookNanos = nowNanos - entry.atNanos;
    rounds.noteStored(bytes, tookNanos);
    if (showsBase(entry, nowNanos)) baseNanos = Math.max(baseNanos, tookNanos);
    if (probe == null || !isOverloaded(nowNanos)) return;
    var measuredNanos = probe.noteStored(bytes, entry.atNanos, baseNanos, nowNanos);
    if (measuredNanos.isEmpty()) return;
    if (measuredNanos.getAsLong() > baseNanos) raises++;
    baseNanos = measuredNanos.getAsLong();
    confirmedAtNanos = nowNanos;
    hadRate = true;
    probe = null;
  }

  /** A little more ahead of it cannot explain a long delay, unless a flood has come since. */
  private boolean showsBase(Entry entry, long nowNanos) {
    boolean isFlooded = isOverloaded(nowNanos) || (bestRate > 0 && insideBytes > 4 * FLOOR_BYTES);
    boolean isLong = nowNanos - entry.atNanos > PATIENCE_NANOS / 2;
    return entry.wasCalm
        && entry.aheadBytes < (isLong && !isFlooded ? FLOOR_BYTES / 2 : NO_QUEUE_BYTES);
  }

  private void learn(Round round, long nowNanos) {
    double smoothRate = (rate + round.storedRate()) / 2;
    baseNanos = Math.min(baseNanos, BaseProbe.lessLuck(round.meanNanos()));
    boolean isNear = isNear(round.meanNanos(), baseNanos);
    bestRate = Math.max(smoothRate, BEST_RATE_FADE * bestRate);
    if (!isOverloaded(nowNanos)) {
      rate = Math.max(smoothRate, round.storedRate());
      return;
    }
    // A probe stores less on purpose. Otherwise, with no queue, a higher rate is believed at once.
    if (probe == null) rate = isNear ? Math.max(smoothRate, round.storedRate()) : smoothRate;
    else if (!hadRate) rate = Math.max(rate, round.storedRate());
    noteOffered(round.offeredRate(), nowNanos);
    if (round.offeredRate() < FALLEN_LOAD * bestRate) overloadedUntilNanos = nowNanos;
    isFlood = round.offeredRate() > 2 * bestRate;
    if (isNear) confirmedAtNanos = nowNanos;
    if (probe == null && nowNanos - confirmedAtNanos > BaseProbe.intervalNanos(round.meanNanos()))
      probe = new BaseProbe(isAbroad, raises, nowNanos);
  }

  /** Long holds are for a flood. One that outlasted it would refuse a load that fits. */
  private void noteOffered(double latestRate, long nowNanos) {
    if (probe == null) offeredRate = (offeredRate + latestRate) / 2;
    fallen.note(latestRate < FALLEN_LOAD * offeredRate, nowNanos);
    if (probe == null || !fallen.hasLasted(OVERLOAD_NANOS, nowNanos)) return;
    raises = 0;
    probe.forgetRaises();
  }

  private long bytes(long nowNanos) {
    if (!isOverloaded(nowNanos)) return calmBytes(nowNanos);
    if (probe == null) return plainBytes();
    return Math.max(FLOOR_BYTES / 2, (long) (probe.part() * bytesStoredIn(baseNanos)));
  }

  private long calmBytes(long nowNanos) {
    boolean isCold = admittedBytes < FIRST_BYTES && baseNanos > CALM_SLACK_NANOS;
    if (!hasBeenAnswered || isCold) return UNMEASURED_BYTES;
    double latestRate = Math.max(rate, rounds.storedRateSoFar(shortfall.movedAtNanos()));
    return (isAbroad ? CALM_FLOOR_ABROAD_BYTES : FLOOR_BYTES)
        + (long) (latestRate * calmNanos())
        + shortfall.excusedBytes(bestRate, nowNanos);
  }

  private long plainBytes() {
    return FLOOR_BYTES + bytesStoredIn(baseNanos + slackNanos(baseNanos));
  }

  private long calmNanos() {
    return baseNanos + Math.clamp(baseNanos, CALM_SLACK_NANOS, PATIENCE_NANOS);
  }

  private static long slackNanos(long baseNanos) {
    return Math.clamp((long) (SLACK_PART * baseNanos), SLACK_NANOS, PATIENCE_NANOS);
  }

  private long bytesStoredIn(long nanos) {
    return (long) (rate * nanos);
  }
}
