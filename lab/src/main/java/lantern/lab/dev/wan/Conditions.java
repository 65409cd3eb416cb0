package lantern.lab.dev.wan;

/**
 * The state of the link between two regions, the same in each direction.
 *
 * @param jitterMs each packet takes up to this much longer, and holds up those behind it
 * @param capMbit megabits a second, shared by all traffic; 0 for no cap
 * @param queueMs how much waits at the cap before packets are dropped; 0 makes it a policer
 * @param reorderPercent the UDP packets that are held back, so that others pass them
 * @param cut nothing crosses, and neither end is told
 */
public record Conditions(
    int delayMs,
    int jitterMs,
    double capMbit,
    int queueMs,
    double lossPercent,
    double reorderPercent,
    boolean cut) {
  static final int USUAL_QUEUE_MS = 100;

  public Conditions {
    checkMillis("a delay", delayMs);
    checkMillis("jitter", jitterMs);
    checkMillis("a queue", queueMs);
    checkCap(capMbit);
    checkPercent("loss", lossPercent);
    checkPercent("reordering", reorderPercent);
  }

  public static Conditions healthy(int delayMs) {
    return new Conditions(delayMs, 0, 0, USUAL_QUEUE_MS, 0, 0, false);
  }

  public Conditions withDelay(int delayMs) {
    return new Conditions(delayMs, jitterMs, capMbit, queueMs, lossPercent, reorderPercent, cut);
  }

  public Conditions withJitter(int jitterMs) {
    return new Conditions(delayMs, jitterMs, capMbit, queueMs, lossPercent, reorderPercent, cut);
  }

  public Conditions withCap(double capMbit) {
    return new Conditions(delayMs, jitterMs, capMbit, queueMs, lossPercent, reorderPercent, cut);
  }

  public Conditions withQueue(int queueMs) {
    return new Conditions(delayMs, jitterMs, capMbit, queueMs, lossPercent, reorderPercent, cut);
  }

  public Conditions withLoss(double lossPercent) {
    return new Conditions(delayMs, jitterMs, capMbit, queueMs, lossPercent, reorderPercent, cut);
  }

  public Conditions withReordering(double reorderPercent) {
    return new Conditions(delayMs, jitterMs, capMbit, queueMs, lossPercent, reorderPercent, cut);
  }

  public Conditions withCut() {
    return new Conditions(delayMs, jitterMs, capMbit, queueMs, lossPercent, reorderPercent, true);
  }

  public Conditions withoutCut() {
    return new Conditions(delayMs, jitterMs, capMbit, queueMs, lossPercent, reorderPercent, false);
  }

  static void checkCap(double mbit) {
    if (!(mbit == 0 || (mbit >= 0.01 && mbit <= 100_000)))
      throw new IllegalArgumentException(
          "a cap is 0.01 to 100000 Mbit/s, or 0 for none, not " + mbit);
  }

  /** Checked before it is narrowed, so that a refusal quotes the number that was given. */
  public static int millis(double given) {
    long millis = Math.round(given);
    if (millis != (int) millis) checkMillis("a time", millis);
    return (int) millis;
  }

  private static void checkMillis(String what, long millis) {
    if (millis < 0 || millis > 60_000)
      throw new IllegalArgumentException(what + " is 0 to 60000 ms, not " + millis);
  }

  private static void checkPercent(String what, double percent) {
    if (!(percent >= 0 && percent <= 100))
      throw new IllegalArgumentException(what + " is 0 to 100 percent, not " + percent);
  }
}
