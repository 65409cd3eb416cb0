package lantern.replication.consensus;

import java.util.function.Supplier;
import lantern.base.log.Entry;
import lantern.base.log.Lane;
import lantern.base.settings.HomeSettings;

/** The settings at the newest committed entry of a copy of a lane. Each entry is decoded once. */
final class CommittedSettings implements Supplier<HomeSettings> {
  private final Lane lane;
  private long chain = Entry.NONE.chain();
  private HomeSettings settings = HomeSettings.NONE;

  CommittedSettings(Lane lane) {
    this.lane = lane;
  }

  @Override
  public HomeSettings get() {
    var entry = lane.log().configurationAt(lane.log().committedThrough()).orElse(Entry.NONE);
    if (entry.chain() != chain) {
      chain = entry.chain();
      settings = entry.position() == 0 ? HomeSettings.NONE : Configuration.decode(entry).settings();
    }
    return settings;
  }
}
