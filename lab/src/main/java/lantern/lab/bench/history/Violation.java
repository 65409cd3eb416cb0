package lantern.lab.bench.history;

/** A broken promise, with enough detail to find it in the replicas' logs. */
public record Violation(Kind kind, String detail) {
  /** The ways in which a cluster can be wrong. */
  public enum Kind {
    /** A subscriber skipped an event without a reset. */
    GAP,
    /** A subscriber got an event that it already had. */
    REPEAT,
    /** An acknowledged event never reached a subscriber that waited for it. */
    LOST,
    /** An event arrived that nobody sent, or with other bytes than were sent. */
    CORRUPT,
    /** One number stands for two events. */
    FORK,
    /** One publish stands under two numbers. */
    STORED_TWICE,
    /** An event was stored though its publisher was told that it never would be. */
    REFUSED_BUT_STORED,
    /** A publish got a lower number than one that was acknowledged before it was sent. */
    OUT_OF_ORDER,
    /** A subscriber was reset though its cursor was good. */
    NEEDLESS_RESET,
    /** An event arrived outside any subscription. */
    UNASKED;

    /** What is wrong with event {@code seq} for one who does not expect it after {@code last}. */
    public static Kind ofJump(long last, long seq) {
      return seq <= last ? REPEAT : GAP;
    }
  }

  @Override
  public String toString() {
    return kind + ": " + detail;
  }
}
