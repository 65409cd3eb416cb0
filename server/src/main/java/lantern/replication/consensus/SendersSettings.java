package lantern.replication.consensus;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.settings.HomeSettings;
import lantern.base.topic.Epoch;

/**
 * The settings by which a copy of a lane may be sent to other regions: the committed ones, unless
 * the lane has been restored.
 *
 * <p>A log that has changed its epoch may have lost an order, and every replica that recalled it
 * may have been restored too. So a region that the config file bars when this process meets such an
 * epoch is sent nothing, until the file admits it or the log takes an order.
 */
final class SendersSettings implements Supplier<HomeSettings> {
  private final Lane lane;
  private final Supplier<List<Region>> regions;
  private final Supplier<Residency> file;
  private final Set<Region> withheld = new HashSet<>();
  private long chain = Entry.NONE.chain();
  private Epoch epoch = Epoch.NONE;
  private HomeSettings committed = HomeSettings.NONE;
  private HomeSettings settings = HomeSettings.NONE;

  SendersSettings(Lane lane, Supplier<List<Region>> regions, Supplier<Residency> file) {
    this.lane = lane;
    this.regions = regions;
    this.file = file;
  }

  @Override
  public HomeSettings get() {
    var entry = lane.log().configurationAt(lane.log().committedThrough()).orElse(Entry.NONE);
    if (entry.chain() != chain) take(entry);
    if (!withheld.isEmpty() && withheld.removeIf(this::isAdmittedByFile))
      settings = committed.barring(withheld);
    return settings;
  }

  private void take(Entry entry) {
    var next = Configuration.committedIn(lane);
    boolean isNewEpoch = !entry.epoch().equals(epoch);
    if (isNewEpoch || next.settings().orderedAt() != committed.orderedAt()) withheld.clear();
    if (isNewEpoch && !next.lineage().endsOfFormerEpochs().landmarks().isEmpty())
      regions.get().stream().filter(it -> !isAdmittedByFile(it)).forEach(withheld::add);
    chain = entry.chain();
    epoch = entry.epoch();
    committed = next.settings();
    settings = committed.barring(withheld);
  }

  private boolean isAdmittedByFile(Region region) {
    return file.get().allows(region, lane.id().home());
  }
}
