package lantern.base.config;

import java.util.Set;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;

/**
 * What a replica tells the others of its config.
 *
 * @param file the last valid one that it has read, taken up or not. Only 0.6.0 looks at it.
 * @param unproven the homes for whose count of lanes it is no witness: see {@link LaneDisputes}
 * @param disputed those of them that it refuses to serve
 */
public record PeerConfig(
    ReplicaId id,
    Region region,
    ConfigRecord record,
    Config file,
    Set<Region> unproven,
    Set<Region> disputed) {
  /**
   * Whether its record is known, and its own home has taken it in since it started. A folder from a
   * drill holds that drill's orders.
   */
  boolean isCredible() {
    return record.basis() == ConfigRecord.Basis.KNOWN && !unproven.contains(region);
  }

  boolean awaitsItsHome() {
    return record.basis() == ConfigRecord.Basis.KNOWN && !isCredible();
  }

  Config config() {
    return record.config();
  }

  OrderStamps orders() {
    return record.orders();
  }
}
