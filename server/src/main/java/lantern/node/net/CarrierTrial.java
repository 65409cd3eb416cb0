package lantern.node.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.base.peer.Pipe;
import lantern.node.net.Signal.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a path that carries UDP does clearly better over TCP, as it does where UDP
 * alone is policed. In a trial the datagrams stay where they are, the other carrier takes padding,
 * and the receiver counts what each brings. So nothing crosses twice, or waits on the trial.
 *
 * <p>TCP is tried when the sender falls behind, at a rate that is not rising. A link that is full
 * for everyone queues or drops TCP's packets too, and padding would only take room from feeds. So
 * no trial starts while both carriers meet a queue, and TCP's ends at the first sign of either.
 *
 * <p>A trial takes seconds, in which the feeds fall behind. So where {@link Policing} is known, a
 * sender that falls behind and loses datagrams moves with none.
 */
final class CarrierTrial {
  /** Enough for TCP to be clearly better. UDP need only be as good, and gets one. */
  static final int TCP_PADDING_PER_DATAGRAM = 2;

  /** Rates are taken between receipts that are at least this far apart. */
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(700);

  private static final int SUSPECT_PERIODS = 3;
  private static final double RISING = 1.25;

  /** A flow that is behind on a full link keeps a queue of 30 ms or more. Less is a busy host. */
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(25);

  private static final long BASE_ROUND_TRIP_NANOS = MINUTES.toNanos(1);

  // A trial lasts at most this long and so many round trips, for TCP's slow start.
  private static final long TRIAL_NANOS = SECONDS.toNanos(5);
  private static final int TRIAL_ROUND_TRIPS = 20;

  private static final double CLEARLY_BETTER = 1.5;
  private static final double AS_GOOD = 0.9;
  private static final double CROWDED_OUT = 0.7;

  // TCP may resend so many segments, and this share of its padding, on a link that has room.
  private static final int STRAY_SEGMENTS = 3;
  private static final double STRAY_SHARE = 0.04;

  /** UDP must be as good for so many periods, which outlasts a policer's burst. */
  private static final int RETURN_PERIODS = 4;

  private static final long REST_MIN_NANOS = SECONDS.toNanos(15);
  private static final long REST_MAX_NANOS = MINUTES.toNanos(4);

  private final Policing policing;
  private boolean prefersTcp;
  private boolean isRunning;
  private long beganAtNanos;
  private long restNanos = REST_MIN_NANOS;

  /** How long it stays on TCP after its next move with no trial. */
  private long stayNanos = REST_MIN_NANOS;

  /** When the trial that is running ends, or else the rest. */
  private long untilNanos;

  private @Nullable Receipt periodStart;
  private boolean fellBehind;

  /** The receipts of this period that met a queue, less those that met none. */
  private int queueVotes;

  /** The same for what the datagrams' receiver has said. It leaves out the time in busy hosts. */
  private int datagramQueueVotes;

  private long queuedUntilNanos;
  private long udpSentBytes;
  private double lastUdpRate;
  private double earlierUdpRate;

  /** The periods in a row that speak for a trial, or for UDP in a trial. */
  private int periods;

  /** Bytes a second, at best, before the trial. */
  private double udpAloneRate;

  /** The share of UDP's bytes that was lost before the trial, on average. */
  private double udpLoss;

  /** The connection that this trial pads. */
  private @Nullable Pipe padded;

  private long paddingFrames;
  private long resentBefore;

  // The quickest round trip since a time, and the quickest in the span before it.
  private long baseSinceNanos;
  private long baseNanos = Long.MAX_VALUE;
  private long olderBaseNanos = Long.MAX_VALUE;

  CarrierTrial(Policing policing, long nowNanos) {
    this.policing = policing;
    this.untilNanos = nowNanos;
    this.queuedUntilNanos = nowNanos;
    this.baseSinceNanos = nowNanos;
  }

  boolean prefersTcp() {
    return prefersTcp;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Whether it wants a receipt every tick, as it does in a trial and on the way to one. */
  boolean isWatching(long nowNanos) {
    boolean mayMove = nowNanos - untilNanos >= 0 || policing.isKnown(nowNanos);
    return isRunning || ((periods > 0 || fellBehind) && mayMove);
  }

  /** Whether a report or its receipt has met a queue in the last two seconds or so. */
  boolean hasLatelyQueued(long nowNanos) {
    return nowNanos - queuedUntilNanos < 0;
  }

  void fallsBehind(boolean queues) {
    fellBehind = true;
    datagramQueueVotes += queues ? 1 : -1;
  }

  void sentByUdp(int bytes) {
    udpSentBytes += bytes;
  }

  void padded(Pipe pipe) {
    if (!pipe.equals(padded)) {
      padded = pipe;
      paddingFrames = 0;
      resentBefore = pipe.resentSegments();
    }
    paddingFrames++;
  }

  void tick(long nowNanos) {
    if (isRunning && (nowNanos - untilNanos >= 0 || losesPadding())) end(prefersTcp, nowNanos);
  }

  void learn(Receipt receipt, long nowNanos) {
    long roundTripNanos = nowNanos - receipt.report().sentAtNanos();
    boolean hasQueued = queueNanos(roundTripNanos, nowNanos) > QUEUE_NANOS;
    queueVotes += hasQueued ? 1 : -1;
    if (hasQueued) queuedUntilNanos = nowNanos + SUSPECT_PERIODS * PERIOD_NANOS;
    var start = periodStart;
    if (start == null || start.report().keyId() != receipt.report().keyId()) {
      periodStart = receipt;
      return;
    }
    double seconds = (receipt.atNanos() - start.atNanos()) / 1e9;
    if (seconds < PERIOD_NANOS / 1e9) return;
    periodStart = receipt;
    boolean queues = queueVotes >= 0 && datagramQueueVotes >= 0;
    queueVotes = 0;
    datagramQueueVotes = 0;
    double udpRate = (receipt.udpBytes() - start.udpBytes()) / seconds;
    double tcpRate = (receipt.tcpBytes() - start.tcpBytes()) / seconds;
    // Flows that share a policer take turns, so a rate rises only if it beats its recent best.
    boolean rises = udpRate > RISING * Math.max(lastUdpRate, earlierUdpRate);
    double loss = 1 - udpRate * seconds / (double) Math.max(1, udpSentBytes);
    if (!prefersTcp && fellBehind && !queues && loss > STRAY_SHARE && policing.isKnown(nowNanos)) {
      moveWithNoTrial(nowNanos);
    } else if (isRunning) {
      // UDP would lose for the part of a period in which it was sent nothing.
      boolean isWhole = start.report().sentAtNanos() - beganAtNanos >= 0;
      // UDP may have risen to a new limit, as when other flows have left the policer to it.
      boolean isHeld =
          fellBehind && (udpRate <= RISING * udpAloneRate || (!rises && loss > STRAY_SHARE));
      if (isWhole || !prefersTcp) compare(udpRate, tcpRate, queues, isHeld, nowNanos);
    } else {
      periods = fellBehind && !queues && !rises ? periods + 1 : 0;
      // The trouble began within the first of those periods, so that one does not count.
      udpAloneRate = periods <= 2 ? udpRate : Math.max(udpAloneRate, udpRate);
      udpLoss = periods <= 2 ? loss : (udpLoss + loss) / 2;
      boolean isWorthTrying = prefersTcp ? !queues : periods >= SUSPECT_PERIODS;
      if (isWorthTrying && nowNanos - untilNanos >= 0) begin(nowNanos);
    }
    fellBehind = false;
    udpSentBytes = 0;
    earlierUdpRate = lastUdpRate;
    lastUdpRate = udpRate;
  }

  /** Pairs that share a limit each pass it alone, so one that keeps coming back stays longer. */
  private void moveWithNoTrial(long nowNanos) {
    end(true, nowNanos);
    restNanos = stayNanos;
    untilNanos = nowNanos + stayNanos;
    stayNanos = Math.min(REST_MAX_NANOS, 2 * stayNanos);
  }

  /**
   * TCP must also beat what UDP did alone, or it may only have pushed UDP off a shared link.
   *
   * @param isHeld UDP is not on its way up, where TCP would win only by being offered more
   */
  private void compare(
      double udpRate, double tcpRate, boolean queues, boolean isHeld, long nowNanos) {
    if (!prefersTcp) {
      // TCP's slow start looks like a queue too, but takes nothing from UDP.
      boolean isFull = losesPadding() || (queues && udpRate < CROWDED_OUT * udpAloneRate);
      if (!fellBehind && !losesPadding() && udpRate < CROWDED_OUT * udpAloneRate) {
        stop(); // Its lanes have left, so it shows nothing, and earns no rest.
        untilNanos = nowNanos;
      } else if (isFull) {
        end(false, nowNanos);
      } else if (isHeld && tcpRate > CLEARLY_BETTER * Math.max(udpRate, udpAloneRate)) {
        policing.shown(nowNanos);
        stayNanos = 2 * REST_MIN_NANOS;
        end(true, nowNanos);
      }
    } else if (udpRate < AS_GOOD * tcpRate) {
      if (tcpRate > CLEARLY_BETTER * udpRate) policing.shown(nowNanos);
      end(true, nowNanos);
    } else if (++periods >= RETURN_PERIODS) {
      end(false, nowNanos);
    }
  }

  /** A link that is full or lossy for everyone drops TCP's packets about as often as UDP's. */
  private boolean losesPadding() {
    return padded != null
        && padded.resentSegments() - resentBefore
            > STRAY_SEGMENTS + Math.max(STRAY_SHARE, udpLoss / 2) * (double) paddingFrames;
  }

  private void begin(long nowNanos) {
    isRunning = true;
    beganAtNanos = nowNanos;
    periods = 0;
    untilNanos = nowNanos + TRIAL_NANOS + TRIAL_ROUND_TRIPS * baseNanos;
  }

  /** Each trial that changes nothing doubles the rest. Back on UDP, TCP may be tried at once. */
  private void end(boolean isTcpBetter, long nowNanos) {
    boolean changes = isTcpBetter != prefersTcp;
    restNanos = changes ? REST_MIN_NANOS : Math.min(REST_MAX_NANOS, 2 * restNanos);
    untilNanos = changes && !isTcpBetter ? nowNanos : nowNanos + restNanos;
    prefersTcp = isTcpBetter;
    stop();
  }

  private void stop() {
    isRunning = false;
    padded = null;
    periods = 0;
  }

  private long queueNanos(long roundTripNanos, long nowNanos) {
    if (nowNanos - baseSinceNanos > BASE_ROUND_TRIP_NANOS) {
      baseSinceNanos = nowNanos;
      olderBaseNanos = baseNanos;
      baseNanos = roundTripNanos;
    }
    baseNanos = Math.min(baseNanos, roundTripNanos);
    return roundTripNanos - Math.min(baseNanos, olderBaseNanos);
  }
}
