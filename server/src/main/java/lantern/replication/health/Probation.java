package lantern.replication.health;

import static java.util.concurrent.TimeUnit.SECONDS;

/** How long a replica that has failed at its duties goes without any. */
final class Probation {
  private static final long MIN_NANOS = SECONDS.toNanos(8);
  private static final int MAX_DOUBLINGS = 4;

  static final long MAX_NANOS = MIN_NANOS << MAX_DOUBLINGS;

  private Probation() {}

  static long nanos(int relapses) {
    return MIN_NANOS << Math.min(relapses, MAX_DOUBLINGS);
  }
}
