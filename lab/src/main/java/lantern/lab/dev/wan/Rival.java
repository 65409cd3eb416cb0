package lantern.lab.dev.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import java.util.concurrent.Future;

/**
 * Someone else's download on a link: a model of one paced TCP flow with CUBIC's window (RFC 9438),
 * whose packets queue and are dropped like any others. Use it only on its loop.
 */
final class Rival {
  private static final int PAYLOAD_BYTES = 1448;
  private static final double CUBIC_C = 0.4;
  private static final double CUBIC_BETA = 0.7;
  private static final double WINDOW_MAX_PACKETS = 20_000;

  private final EventLoop loop;
  private final Direction direction;
  private final Future<?> clock;
  private final long startedNanos = System.nanoTime();
  private double window = 10;

  /** 0 during slow start. */
  private double windowAtLoss;

  private long lossAtNanos;
  private long recoveredAfter;
  private long sent;
  private long acknowledged;
  private long acknowledgedAtNanos = startedNanos;
  private long arrived;
  private long roundTripNanos;
  private long sendAtNanos = startedNanos;

  Rival(EventLoop loop, Direction direction) {
    this.loop = loop;
    this.direction = direction;
    this.roundTripNanos = MILLISECONDS.toNanos(2L * direction.conditions().delayMs() + 1);
    this.clock = loop.scheduleAtFixedRate(this::send, 0, 1, MILLISECONDS);
  }

  /** Since it started. */
  double meanMbit() {
    return arrived * PAYLOAD_BYTES * 8e3 / (System.nanoTime() - startedNanos);
  }

  void stop() {
    clock.cancel(false);
  }

  private void send() {
    long nowNanos = System.nanoTime();
    if (nowNanos - acknowledgedAtNanos > 3 * roundTripNanos + MILLISECONDS.toNanos(200)) {
      acknowledged = sent;
      acknowledgedAtNanos = nowNanos;
      backOff(nowNanos);
    }
    sendAtNanos = Math.max(sendAtNanos, nowNanos - MILLISECONDS.toNanos(2));
    while (sent - acknowledged < window && sendAtNanos <= nowNanos) {
      long number = ++sent;
      direction.sendPacket(PAYLOAD_BYTES, () -> arrive(number, nowNanos));
      sendAtNanos += (long) (roundTripNanos / window / (windowAtLoss == 0 ? 2 : 1.2));
    }
  }

  private void arrive(long number, long sentAtNanos) {
    arrived++;
    loop.schedule(
        () -> acknowledge(number, sentAtNanos), direction.conditions().delayMs(), MILLISECONDS);
  }

  private void acknowledge(long number, long sentAtNanos) {
    if (number <= acknowledged) return;
    long nowNanos = System.nanoTime();
    if (number > acknowledged + 1 && number > recoveredAfter) backOff(nowNanos);
    acknowledged = number;
    acknowledgedAtNanos = nowNanos;
    roundTripNanos += (nowNanos - sentAtNanos - roundTripNanos) / 8;
    double plateauSeconds = Math.cbrt(windowAtLoss * (1 - CUBIC_BETA) / CUBIC_C);
    double seconds = (nowNanos - lossAtNanos) / 1e9;
    double cubic = windowAtLoss + CUBIC_C * Math.pow(seconds - plateauSeconds, 3);
    double growth = windowAtLoss == 0 ? 1 : Math.clamp((cubic - window) / window, 0.53 / window, 1);
    window = Math.min(window + growth, WINDOW_MAX_PACKETS);
  }

  private void backOff(long nowNanos) {
    windowAtLoss = window;
    window = Math.max(2, window * CUBIC_BETA);
    lossAtNanos = nowNanos;
    recoveredAfter = sent;
  }
}
