package lantern.base.config;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;

/** What a replica has in force, and on what grounds. */
public record ConfigRecord(Config config, OrderStamps orders, Basis basis) {
  /** The {@code retention} and {@code max_hold} of a replica that cannot tell what they are. */
  static final Duration UNKNOWN_TIME = Duration.ofDays(4000);

  private static final Duration LONGEST_KEY_LIFE = Duration.ofMinutes(5);

  /** How far a record can be trusted. */
  public enum Basis {
    /** The folder has events, and nothing says how long or where they may be kept. */
    LOST,

    /** It is only the file's word, which may be stale, or may still wait for an order. */
    ASSUMED,

    /** Its region formed with it, or it came from an order or from a replica that knew. */
    KNOWN
  }

  public static ConfigRecord known(Config config) {
    return new ConfigRecord(config, OrderStamps.NONE, Basis.KNOWN);
  }

  static ConfigRecord assumed(Config config) {
    return new ConfigRecord(config, OrderStamps.NONE, Basis.ASSUMED);
  }

  /** For a folder that 0.5.0 may have written. That release kept every home, and no record. */
  public static ConfigRecord ofFirstLevel(Config file) {
    return assumed(file.with(Residency.ANYWHERE));
  }

  /**
   * Expires nothing, deletes nothing, and sends nothing to another region.
   *
   * @param onDisk the homes of which the folder has a log
   */
  public static ConfigRecord lost(Config file, Region own, Set<Region> onDisk) {
    var lists = new HashMap<Region, Set<Region>>();
    for (var home : file.topology().regions()) {
      boolean isKept = onDisk.contains(home) || file.residency().allows(own, home);
      lists.put(home, isKept && !home.equals(own) ? Set.of(own) : Set.of());
    }
    var closed = new Residency(Map.copyOf(lists), Set.of());
    var config = file.with(UNKNOWN_TIME, UNKNOWN_TIME, file.lanes(), file.replicas(), closed);
    return new ConfigRecord(config, OrderStamps.NONE, Basis.LOST);
  }

  /** For a gateway or an empty folder: the file, less what its region's replicas hold back. */
  public static ConfigRecord inherited(Config file, Region own, List<PeerConfig> peers) {
    var held = file;
    for (var peer : peers) {
      if (!peer.region().equals(own)) continue;
      var change = new ConfigChange(peer.config(), held);
      if (change.movesAnIdOutside(own).isEmpty()) held = change.held();
    }
    return new PeerRecords(own, peers).taught(assumed(held), file);
  }

  /**
   * What the index goes by. A longer {@code retention} that comes to light cannot bring back the
   * idempotency keys that a shorter one has dropped.
   */
  public Duration indexRetention() {
    return basis == Basis.KNOWN
        ? config.retention()
        : Collections.max(List.of(config.retention(), LONGEST_KEY_LIFE));
  }

  /** The same for two records that have nothing to learn from each other. */
  long digest() {
    var lanes = new TreeMap<String, Integer>();
    config.replicas().forEach(it -> lanes.put(it.region().name(), config.lanes().of(it.region())));
    var parts =
        List.of(
            config.retention(),
            config.maxHold(),
            lanes,
            ResidencySettings.written(config.residency()),
            new TreeMap<>(orders.bySetting()),
            orders.narrowings(),
            basis);
    return UUID.nameUUIDFromBytes(parts.toString().getBytes(StandardCharsets.UTF_8))
        .getMostSignificantBits();
  }

  ConfigRecord with(Config other) {
    return new ConfigRecord(other, orders, basis);
  }

  /** After an order to put that file in force. */
  ConfigRecord ordered(Config file, long atMillis) {
    var change = new ConfigChange(config, file);
    var after = orders.afterOrder(change.orderedSettings(), atMillis, change.narrows());
    return new ConfigRecord(file, after, Basis.KNOWN);
  }
}
