package lantern.base.config;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiPredicate;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;

/**
 * What a replica has in force, and on what grounds. It goes by this until it has heard the logs.
 *
 * @param version that of its home's {@link HomeSettings} when it last obeyed them in full, or 0
 */
public record ConfigRecord(Config config, Basis basis, long version, RecalledBars recalled) {
  /** The {@code retention} and {@code max_hold} of a replica that cannot tell what they are. */
  static final Duration UNKNOWN_TIME = Duration.ofDays(4000);

  /** The version of a record that was taken from others which had obeyed a log. */
  static final long BORROWED = 1;

  private static final Duration LONGEST_KEY_LIFE = Duration.ofMinutes(5);

  /** How far a record can be trusted. */
  public enum Basis {
    /** The folder has events, and nothing says how long or where they may be kept. */
    LOST,

    /** It is only the file's word, which may be stale, or may still wait for an order. */
    ASSUMED,

    /** It was in force when the replica last ran, or is that of a replica that knew. */
    KNOWN,
    /** This process has held it against its home's log. It is stored as known. */
    CONFIRMED
  }

  /** One that recalls no log. */
  public ConfigRecord(Config config, Basis basis, long version) {
    this(config, basis, version, RecalledBars.NONE);
  }

  public static ConfigRecord known(Config config) {
    return new ConfigRecord(config, Basis.KNOWN, 0);
  }

  static ConfigRecord assumed(Config config) {
    return new ConfigRecord(config, Basis.ASSUMED, 0);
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
      lists.put(home, onDisk.contains(home) && !home.equals(own) ? Set.of(own) : Set.of());
    }
    var closed = new Residency(Map.copyOf(lists), Set.of());
    var config = file.with(UNKNOWN_TIME, UNKNOWN_TIME, file.lanes(), file.replicas(), closed);
    return new ConfigRecord(config, Basis.LOST, 0);
  }

  /** For a gateway or an empty folder: the file, less what its region's replicas hold back. */
  public static ConfigRecord inherited(Config file, Region own, List<PeerConfig> peers) {
    var neighbours = peers.stream().filter(it -> it.region().equals(own)).toList();
    return neighbours.stream().anyMatch(it -> it.record().isKnown())
        ? assumed(file).taught(own, neighbours)
        : assumed(heldBack(file, neighbours.stream().map(PeerConfig::record).toList()));
  }

  /** What the others' records tell a replica that no log has told anything. */
  ConfigRecord taught(Region own, List<PeerConfig> peers) {
    var next = isKnown() ? this : guided(own, peers);
    var all = peers.stream().map(it -> it.record().recalled).reduce(recalled, RecalledBars::plus);
    return new ConfigRecord(next.config, next.basis, next.version, all);
  }

  /**
   * On an empty folder only a neighbour's record will do, since other regions may have taken a mere
   * draft of a new region's settings. No record makes a replica that lost its own delete a copy.
   */
  private ConfigRecord guided(Region own, List<PeerConfig> peers) {
    var guides =
        peers.stream()
            .filter(it -> basis == Basis.LOST || it.region().equals(own))
            .flatMap(it -> it.recordFor(own).stream())
            .filter(it -> it.isKnown() && new ConfigChange(it.config, config).isPossible())
            .toList();
    if (guides.isEmpty()) return this;
    var oldest = Collections.min(guides, Comparator.comparingLong(ConfigRecord::version));
    var next = heldBack(withTimes(Duration.ZERO, Duration.ZERO).config, guides);
    if (basis == Basis.LOST) {
      var theirs = next.residency();
      next =
          allowing(
              next,
              oldest.config.residency(),
              (region, home) ->
                  theirs.allows(region, home)
                      || (region.equals(own) && config.topology().keeps(own, home)));
    }
    boolean followsALog = guides.stream().anyMatch(it -> it.version > 0);
    return new ConfigRecord(next, Basis.KNOWN, followsALog ? BORROWED : 0);
  }

  private static Config heldBack(Config file, List<ConfigRecord> records) {
    var held = file;
    for (var it : records) {
      var change = new ConfigChange(it.config, held);
      if (change.isPossible()) held = change.held();
    }
    return records.isEmpty() ? held : narrowed(held, records);
  }

  /** A record has no say on a region that it does not list. */
  private static Config narrowed(Config config, List<ConfigRecord> records) {
    var theirs = records.stream().map(it -> it.config.topology()).toList();
    return allowing(
        config,
        config.residency(),
        (region, home) ->
            config.residency().allows(region, home)
                && theirs.stream()
                    .noneMatch(it -> it.has(region) && it.has(home) && !it.keeps(region, home)));
  }

  private static Config allowing(
      Config config, Residency wording, BiPredicate<Region, Region> allows) {
    return config.with(
        Residency.of(
            config.topology().regions(), allows, wording::hasList, wording.writeOnly()::contains));
  }

  public boolean isKnown() {
    return basis == Basis.KNOWN || basis == Basis.CONFIRMED;
  }

  /**
   * What the index goes by. A longer {@code retention} that comes to light cannot bring back the
   * idempotency keys that a shorter one has dropped.
   */
  public Duration indexRetention() {
    return basis == Basis.CONFIRMED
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
            0, // A retired count, so that 0.7.0 has the same digest.
            isKnown());
    return UUID.nameUUIDFromBytes(parts.toString().getBytes(StandardCharsets.UTF_8))
        .getMostSignificantBits();
  }

  ConfigRecord with(Config other) {
    return new ConfigRecord(other, basis, version, recalled);
  }

  ConfigRecord with(RecalledBars other) {
    return new ConfigRecord(config, basis, version, other);
  }

  ConfigRecord withVersion(long other) {
    return new ConfigRecord(config, basis, other, recalled);
  }

  ConfigRecord withTimes(Duration retention, Duration maxHold) {
    return with(
        config.with(retention, maxHold, config.lanes(), config.replicas(), config.residency()));
  }
}
