package lantern.slices;

import java.util.List;
import lantern.base.meter.Refusals.Refused;

/**
 * What a gateway tells its replica about itself, for operators. Totals count from its start.
 *
 * @param configId the same on processes whose config files agree
 * @param atEpochMillis by the gateway's clock; it only orders one gateway's own reports
 * @param stopping it was told to stop, so its absence will be no fault
 * @param refused the projects that it has refused most in the last minute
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
    boolean stopping,
    List<Refused> refused) {
  public static final Census NONE = new Census("", "", 0, 0, 0, 0, 0, 0, 0, false, List.of());
}
