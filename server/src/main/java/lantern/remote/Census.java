package lantern.remote;

/**
 * What a gateway tells its replica about itself, for operators. Totals count from its start.
 *
 * @param configId the same on processes whose config files agree
 */
public record Census(
    String version,
    String configId,
    long uptimeMillis,
    long connections,
    long subscriptions,
    long publishes,
    long deliveries,
    long resets) {}
