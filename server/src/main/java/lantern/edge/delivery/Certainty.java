package lantern.edge.delivery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import lantern.base.topic.Freshness.Standing;

/** When a cursor that is past the replica's head is known to be past the home's as well. */
public final class Certainty {
  /** A standing rests on estimates of other clocks, and a false reset makes a client reload. */
  static final long SLACK_NANOS = MILLISECONDS.toNanos(500);

  private Certainty() {}

  /** Whether a head read after that standing has every number that was issued by that moment. */
  public static boolean covers(Standing standing, long presentedNanos) {
    return standing.asOfNanos().orElse(presentedNanos) - presentedNanos > SLACK_NANOS;
  }
}
