package lantern.replication.rooms;

import static java.util.concurrent.TimeUnit.SECONDS;

/** A port thread, as a lane's leader knows it. */
class NoteSender {
  /** A sender that died may have been heard 2 s before, and its members stay for 30. */
  private static final long LAPSE_NANOS = SECONDS.toNanos(32);

  final long id;
  long heardNanos;

  NoteSender(long id) {
    this.id = id;
  }

  final boolean isSilent(long nowNanos) {
    return nowNanos - heardNanos > TabEntry.SLACK_NANOS;
  }

  final long lapseNanos() {
    return heardNanos + LAPSE_NANOS;
  }
}
