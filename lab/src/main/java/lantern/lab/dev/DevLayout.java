package lantern.lab.dev;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import lantern.base.cluster.Region;

/**
 * What a dev cluster is made of.
 *
 * @param folder holds its config files, data and logs
 * @param regions the number of replicas in each
 * @param gateways in each region
 * @param basePort as for {@link Ports}
 * @param settings the config file's top-level settings, as YAML
 */
public record DevLayout(
    Path folder,
    SequencedMap<Region, Integer> regions,
    int gateways,
    int basePort,
    Map<String, String> settings,
    Jvm jvm) {
  private static final int MAX_REGIONS = 16;
  private static final Map<String, String> OPEN =
      Map.of("auth", "none", "client_tls", "none", "peer_tls", "none", "drain", "1s");

  public DevLayout {
    if (regions.isEmpty() || regions.size() > MAX_REGIONS)
      throw new DevException("a dev cluster has 1 to " + MAX_REGIONS + " regions");
    regions.forEach(
        (region, replicas) -> {
          if (!region.name().matches("[a-z][a-z0-9-]{0,31}"))
            throw new DevException(
                "'" + region + "' is no region name: use lower-case letters, digits and dashes");
          if (replicas < 1 || replicas > Ports.MAX_REPLICAS)
            throw new DevException("a dev region has 1 to " + Ports.MAX_REPLICAS + " replicas");
          if (gateways < 0 || replicas + gateways > Ports.MAX_REPLICAS)
            throw new DevException(
                "this region has room for 0 to " + (Ports.MAX_REPLICAS - replicas) + " gateways");
        });
    if (basePort != 0 && (basePort < 1024 || basePort + 100 * regions.size() > 65_535))
      throw new DevException("the base port is 0, or 1024 to " + (65_535 - 100 * regions.size()));
  }

  /** Regions of one size, on free ports, with no auth or TLS. */
  public static DevLayout of(Path folder, List<String> regionNames, int replicas) {
    var regions = new LinkedHashMap<Region, Integer>();
    for (var name : regionNames) {
      if (regions.put(new Region(name), replicas) != null)
        throw new DevException("the region " + name + " is named twice");
    }
    return new DevLayout(folder.toAbsolutePath().normalize(), regions, 0, 0, OPEN, Jvm.LIGHT);
  }

  public DevLayout withRegion(Region region, int replicas) {
    var changed = new LinkedHashMap<>(regions);
    changed.put(region, replicas);
    return new DevLayout(folder, changed, gateways, basePort, settings, jvm);
  }

  public DevLayout withoutRegion(Region region) {
    var changed = new LinkedHashMap<>(regions);
    changed.remove(region);
    return new DevLayout(folder, changed, gateways, basePort, settings, jvm);
  }

  public DevLayout withGateways(int gateways) {
    return new DevLayout(folder, regions, gateways, basePort, settings, jvm);
  }

  public DevLayout withBasePort(int basePort) {
    return new DevLayout(folder, regions, gateways, basePort, settings, jvm);
  }

  public DevLayout withSetting(String name, String yaml) {
    var changed = new LinkedHashMap<>(settings);
    changed.put(name, yaml);
    return new DevLayout(folder, regions, gateways, basePort, changed, jvm);
  }

  public DevLayout withJvm(Jvm jvm) {
    return new DevLayout(folder, regions, gateways, basePort, settings, jvm);
  }

  /** Each region has its own file, which names the proxies in place of other regions' peers. */
  public Path configFile(Region region) {
    return folder.resolve(region + ".yaml");
  }
}
