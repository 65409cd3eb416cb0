package lantern.replication.health;

import java.util.OptionalLong;

/**
 * Says how many viewers to send away, so that a region evens out once its replicas are all well
 * again. Their balancer decides where they go. So it gives up if they only come back.
 */
final class Evening {
  private static final int CALM_SECONDS = 10;
  private static final int MOST_A_SECOND = 50;

  /** A surplus of no more than this is not worth a reconnection. */
  private static final int FEW = 3;

  /** All the surpluses that are left may be missing from one replica. This bounds their sum. */
  private static final int MISSING_PART_OF_MEAN = 10;

  /** A viewer that is sent away has connected again by then. */
  private static final int REVIEW_SECONDS = 5;

  /** Its count may stand still at first only because a fuller replica's viewers are arriving. */
  private static final int TRIES = 4;

  /**
   * A surplus under this part of the mean does no harm, and few balancers find the emptier replicas
   * then. So it goes slowly, and only while hardly any viewers arrive in its place.
   */
  private static final int SLIGHT_PART_OF_MEAN = 10;

  private int calmSeconds;
  private int triesLeft;
  private long viewersInTrouble;
  private long viewersAtReview;
  private long sentSinceReview;

  /**
   * Call it once a second.
   *
   * @param mean of the region's replicas; empty unless all are well
   */
  long toSendAway(long viewers, OptionalLong mean, int replicas) {
    if (mean.isEmpty()) {
      calmSeconds = 0;
      triesLeft = TRIES;
      viewersInTrouble = viewers;
      return 0;
    }
    if (triesLeft == 0 || ++calmSeconds < CALM_SECONDS) return 0;
    // Those who have come since then were sent here by choice.
    long surplus = Math.min(viewers, viewersInTrouble) - mean.getAsLong();
    if (surplus <= Math.max(FEW, mean.getAsLong() / MISSING_PART_OF_MEAN / replicas)) {
      triesLeft = 0;
      return 0;
    }
    boolean isSlight = surplus < mean.getAsLong() / SLIGHT_PART_OF_MEAN;
    if ((calmSeconds - CALM_SECONDS) % REVIEW_SECONDS == 0) {
      long mustStayAway = Math.ceilDiv(sentSinceReview * (isSlight ? 4 : 1), 5);
      if (calmSeconds > CALM_SECONDS && viewersAtReview - viewers < mustStayAway) {
        triesLeft = isSlight ? 0 : triesLeft - 1;
        calmSeconds = 0;
        return 0;
      }
      viewersAtReview = viewers;
      sentSinceReview = 0;
    }
    long count = Math.min(MOST_A_SECOND, Math.ceilDiv(surplus, isSlight ? 50 : 10));
    sentSinceReview += count;
    return count;
  }
}
