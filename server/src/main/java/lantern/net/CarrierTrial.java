package lantern.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import lantern.net.Signal.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a path that carries UDP does clearly better over TCP, as it does where UDP
 * alone is policed. In a trial each datagram goes both ways, and the receiver counts what each way
 * brings, so no datagram depends on the carrier that is being tried.
 *
 * <p>TCP is tried when the sender falls behind, at a rate that is not rising, although TCP meets no
 * queue. A link that is full for everyone has a queue, and a trial would only add to it.
 */
final class CarrierTrial {
  /** Rates are taken between receipts that are at least this far apart. */
  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(900);

  private static final int SUSPECT_PERIODS = 3;
  private static final double RISING = 1.25;
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(8);
  private static final long BASE_ROUND_TRIP_NANOS = MINUTES.toNanos(1);

  // A trial lasts at most this long and so many round trips, for slow start and the rate's rise.
  private static final long TRIAL_NANOS = SECONDS.toNanos(4);
  private static final int TRIAL_ROUND_TRIPS = 20;

  private static final double CLEARLY_BETTER = 1.5;
  private static final double AS_GOOD = 0.9;

  /** UDP must be as good for so many periods, which outlasts a policer's burst. */
  private static final int RETURN_PERIODS = 2;

  private static final long REST_MIN_NANOS = SECONDS.toNanos(15);
  private static final long REST_MAX_NANOS = MINUTES.toNanos(4);

  private boolean prefersTcp;
  private boolean isRunning;
  private long restNanos = REST_MIN_NANOS;

  /** When the trial that is running ends, or else the rest. */
  private long untilNanos;

  private @Nullable Receipt periodStart;
  private boolean fellBehind;
  private double lastUdpRate;

  /** The periods in a row that speak for a trial, or for UDP in a trial. */
  private int periods;

  /** Bytes a second, at best, before the trial. */
  private double udpAloneRate;

  // The quickest round trip since a time, and the quickest in the span before it.
  private long baseSinceNanos;
  private long baseNanos = Long.MAX_VALUE;
  private long olderBaseNanos = Long.MAX_VALUE;

  CarrierTrial(long nowNanos) {
    this.untilNanos = nowNanos;
    this.baseSinceNanos = nowNanos;
  }

  boolean prefersTcp() {
    return prefersTcp;
  }

  boolean isRunning() {
    return isRunning;
  }

  void fallsBehind() {
    fellBehind = true;
  }

  void tick(long nowNanos) {
    if (isRunning && nowNanos - untilNanos >= 0) end(prefersTcp, nowNanos);
  }

  void learn(Receipt receipt, long nowNanos) {
    boolean queues = queueNanos(nowNanos - receipt.report().sentAtNanos(), nowNanos) > QUEUE_NANOS;
    var start = periodStart;
    if (start == null || start.report().keyId() != receipt.report().keyId()) {
      periodStart = receipt;
      return;
    }
    double seconds = (receipt.atNanos() - start.atNanos()) / 1e9;
    if (seconds < PERIOD_NANOS / 1e9) return;
    periodStart = receipt;
    double udpRate = (receipt.udpBytes() - start.udpBytes()) / seconds;
    double tcpRate = (receipt.copiedBytes() - start.copiedBytes()) / seconds;
    if (isRunning) {
      compare(udpRate, tcpRate, nowNanos);
    } else {
      periods = fellBehind && !queues && udpRate <= RISING * lastUdpRate ? periods + 1 : 0;
      // The trouble began within the first of those periods, so that one does not count.
      udpAloneRate = periods <= 2 ? udpRate : Math.max(udpAloneRate, udpRate);
      if ((prefersTcp || periods >= SUSPECT_PERIODS) && nowNanos - untilNanos >= 0) begin(nowNanos);
    }
    fellBehind = false;
    lastUdpRate = udpRate;
  }

  /** TCP must also beat what UDP did alone, or it may only have pushed UDP off a shared link. */
  private void compare(double udpRate, double tcpRate, long nowNanos) {
    if (!prefersTcp) {
      if (tcpRate > CLEARLY_BETTER * Math.max(udpRate, udpAloneRate)) end(true, nowNanos);
    } else if (udpRate < AS_GOOD * tcpRate) {
      end(true, nowNanos);
    } else if (++periods > RETURN_PERIODS) {
      end(false, nowNanos);
    }
  }

  private void begin(long nowNanos) {
    isRunning = true;
    periods = 0;
    untilNanos = nowNanos + TRIAL_NANOS + TRIAL_ROUND_TRIPS * baseNanos;
  }

  /** Each trial that changes nothing doubles the rest. Back on UDP, TCP may be tried at once. */
  private void end(boolean isTcpBetter, long nowNanos) {
    boolean changes = isTcpBetter != prefersTcp;
    restNanos = changes ? REST_MIN_NANOS : Math.min(REST_MAX_NANOS, 2 * restNanos);
    untilNanos = changes && !isTcpBetter ? nowNanos : nowNanos + restNanos;
    prefersTcp = isTcpBetter;
    isRunning = false;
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
