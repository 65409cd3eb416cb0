package lantern.slices.message;

import java.util.List;
import java.util.Map;
import lantern.base.meter.Refusals.Refused;
import lantern.base.meter.Usage;

/**
 * What a gateway tells its replica about itself, for operators. Totals count from its start.
 *
 * @param configId the same on processes whose config files agree
 * @param machinesId the same if they name the same machines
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
    List<Refused> refused,
    Warnings warnings,
    String machinesId) {
  public static final Census NONE =
      new Census("", "", 0, 0, 0, 0, 0, 0, 0, false, List.of(), Warnings.NONE, "");

  /**
   * @param certificateExpiries in seconds since 1970, by setting
   * @param shortLimits those that it has nearly used up
   */
  public record Warnings(
      List<String> keyTroubles, Map<String, Long> certificateExpiries, List<Usage> shortLimits) {
    public static final Warnings NONE = new Warnings(List.of(), Map.of(), List.of());
  }
}
