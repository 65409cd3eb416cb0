package lantern.lab.bench;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;
import lantern.lab.bench.report.RunResult.ClockOffset;

/**
 * The leader's time, in microseconds since 1970. It follows drift, but believes only round trips
 * that are about as quick as the best, since a queue on one leg would skew the rest.
 */
final class SharedClock implements LongSupplier {
  private static final long SLACK_MICROS = 200;

  private final long originMicros =
      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;
  private volatile long offsetMicros;
  private volatile long bestTripMicros = Long.MAX_VALUE / 2;

  @Override
  public long getAsLong() {
    return localMicros() + offsetMicros;
  }

  long localMicros() {
    return originMicros + System.nanoTime() / 1000;
  }

  void adjust(Note.Pong pong, long receivedMicros) {
    long tripMicros = receivedMicros - pong.sentMicros();
    if (tripMicros > bestTripMicros + SLACK_MICROS) return;
    bestTripMicros = Math.min(bestTripMicros, tripMicros);
    offsetMicros = pong.leaderMicros() - (pong.sentMicros() + tripMicros / 2);
  }

  ClockOffset describe(String machine) {
    return new ClockOffset(machine, -offsetMicros / 1e3, bestTripMicros / 1e3);
  }
}
