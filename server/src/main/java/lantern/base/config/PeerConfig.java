package lantern.base.config;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.settings.HomeSettings;
import lantern.base.settings.LoggedSettings;

/**
 * What a replica tells the others of its config.
 *
 * @param file the last valid one that it has read, taken up or not
 * @param logs its word on each home's settings
 * @param unproven the homes for whose count of lanes it is no witness: see {@link LaneDisputes}
 * @param disputed those of them that it refuses to serve
 */
public record PeerConfig(
    ReplicaId id,
    Region region,
    ConfigRecord record,
    Config file,
    List<LoggedSettings> logs,
    Set<Region> unproven,
    Set<Region> disputed) {
  /** A replica that has not read its logs for this long, as after a pause, vouches for nothing. */
  public static final Duration AGES_AFTER = Duration.ofSeconds(5);

  public PeerConfig aged() {
    var hearsay = logs.stream().map(LoggedSettings::asHearsay).toList();
    return new PeerConfig(id, region, record, file, hearsay, unproven, disputed);
  }

  Config config() {
    return record.config();
  }

  HomeSettings wordOn(Region home) {
    return logs.stream()
        .filter(it -> it.home().equals(home))
        .map(LoggedSettings::settings)
        .findFirst()
        .orElse(HomeSettings.NONE);
  }

  /**
   * Its record, with the times of that home. Once logs have settings each home has its own times,
   * so this is empty if it has not heard those.
   */
  Optional<ConfigRecord> recordFor(Region home) {
    if (region.equals(home)) return Optional.of(record);
    var word = wordOn(home);
    if (!word.exist()) return Optional.of(record).filter(it -> it.version() == 0);
    return Optional.of(record.withTimes(word.retention(), word.maxHold()));
  }

  /** What it would make of its home's settings with no order. */
  HomeSettings wish() {
    return new SettingsDraft(region, wordOn(region), file).grown(config());
  }
}
