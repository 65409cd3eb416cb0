package lantern.lab.dev.wan;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** A cap on a rate, with a queue that drops what does not fit; or, with no queue, a policer. */
final class Bottleneck {
  private static final long POLICER_BURST_NANOS = MILLISECONDS.toNanos(10);
  private static final int ROOM_MIN_BYTES = 4 * EmulatedLink.PACKET_BYTES;

  private double capMbit;
  private double bytesPerNano;
  private long queueNanos;
  private long busyUntilNanos;

  Bottleneck(long nowNanos) {
    this.busyUntilNanos = nowNanos;
  }

  void set(double capMbit, int queueMs) {
    this.capMbit = capMbit;
    bytesPerNano = capMbit / 8_000;
    queueNanos = MILLISECONDS.toNanos(queueMs);
  }

  /** 0 for no cap. */
  double capMbit() {
    return capMbit;
  }

  /** What it passes in a millisecond. */
  int quantumBytes() {
    return isCapped() ? (int) (bytesPerNano * 1e6) : Integer.MAX_VALUE;
  }

  boolean hasRoom(long atNanos) {
    return !isCapped() || busyUntilNanos - atNanos < roomNanos();
  }

  /** From when it will be under half full, if nothing more comes. */
  long halfEmptyAtNanos() {
    return isCapped() ? busyUntilNanos - roomNanos() / 2 : Long.MIN_VALUE;
  }

  /** Gives the time at which the bytes leave. */
  long pass(int bytes, long atNanos) {
    if (!isCapped()) return atNanos;
    busyUntilNanos = Math.max(busyUntilNanos, atNanos) + (long) (bytes / bytesPerNano);
    return queueNanos == 0 ? atNanos : busyUntilNanos;
  }

  private boolean isCapped() {
    return bytesPerNano > 0;
  }

  private long roomNanos() {
    return Math.max(
        queueNanos == 0 ? POLICER_BURST_NANOS : queueNanos, (long) (ROOM_MIN_BYTES / bytesPerNano));
  }
}
