package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.topic.Cursor;
import lantern.base.topic.Freshness.Standing;

/** When a cursor that is past the replica's head is known to be past the home's as well. */
public final class Certainty {
  /** A standing rests on estimates of other clocks, and a false reset makes a client reload. */
  static final long SLACK_NANOS = MILLISECONDS.toNanos(500);

  private Certainty() {}

  /** Past that head, or of an epoch that the replica may have yet to hear of. */
  public static boolean isAhead(Cursor cursor, Cursor head) {
    return cursor.epoch().equals(head.epoch())
        ? cursor.seq() > head.seq()
        : cursor.epoch().isLikelyLaterThan(head.epoch());
  }

  /** Whether a head read after that standing has every number that was issued by that moment. */
  public static boolean covers(Standing standing, long presentedNanos) {
    return standing.asOfNanos().orElse(presentedNanos) - presentedNanos > SLACK_NANOS;
  }
}
