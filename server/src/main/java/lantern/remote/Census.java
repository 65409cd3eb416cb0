package lantern.remote;

/**
 * What a gateway tells its replica about itself, for operators. Totals count from its start.
 *
 * @param configId the same on processes whose config files agree
 * @param atEpochMillis by the gateway's clock; it only orders one gateway's own reports
 * @param stopping it was told to stop, so its absence will be no fault
 */
public record Census(
    String version,
    String configId,
    long uptimeMillis,
    long connections,
    long subscriptions,
    long publishes,
    long deliveries,
    long resets,
    long atEpochMillis,
    boolean stopping) {
  public static final Census NONE = new Census("", "", 0, 0, 0, 0, 0, 0, 0, false);
}
