package lantern.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import lantern.base.cluster.Residency;
import lantern.base.log.Lane;
import lantern.base.settings.HomeSettings;
import lantern.base.settings.LoggedSettings;

/**
 * Writes a home's settings into its lanes, and reads any home's back. The first lane's leader
 * decides each change. Every other leader repeats it once it has committed there.
 */
public final class SettingsLog {
  /** A replica proposes again in each review of its config file. */
  private static final long PROPOSAL_NANOS = SECONDS.toNanos(2);

  /** A copy that is further behind its home than this is no proof of the settings. */
  private static final long CURRENT_NANOS = SECONDS.toNanos(5);

  private final GroupContext host;
  private final List<Lane> lanes;
  private final List<CommittedSettings> committed;
  private Supplier<Residency> file = () -> Residency.ANYWHERE;
  private HomeSettings newest = HomeSettings.NONE;
  private HomeSettings proposal = HomeSettings.NONE;
  private long proposedUntilNanos = Long.MIN_VALUE;
  private Optional<Duration> searchLimit = Optional.empty();
  private long limitedUntilNanos;

  SettingsLog(GroupContext host) {
    var home = host.topology.regionOf(host.self);
    this.host = host;
    this.lanes = host.witnesses.lanes().stream().filter(it -> it.id().home().equals(home)).toList();
    this.committed = lanes.stream().map(CommittedSettings::new).toList();
  }

  public static Supplier<HomeSettings> committedIn(Lane copy) {
    return new CommittedSettings(copy);
  }

  /** Gives the lists in this replica's config file, which need not be in force. */
  public void heed(Supplier<Residency> file) {
    this.file = file;
  }

  Supplier<HomeSettings> forSending(Lane copy) {
    return new SendersSettings(copy, host.topology::regions, () -> file.get());
  }

  public void propose(HomeSettings next, long nowNanos) {
    proposal = next;
    proposedUntilNanos = nowNanos + PROPOSAL_NANOS;
  }

  /** For a few seconds, a search for lost events lasts no longer than this. */
  public void limitSearches(Duration maxHold, long nowNanos) {
    searchLimit = Optional.of(maxHold);
    limitedUntilNanos = nowNanos + 2 * PROPOSAL_NANOS;
  }

  Optional<Duration> searchLimit() {
    return searchLimit;
  }

  /**
   * The word of each first lane that is kept here. This home's is current only once all its lanes
   * have committed the same.
   */
  public List<LoggedSettings> read(long nowNanos) {
    boolean isWhole = committed.stream().map(CommittedSettings::get).distinct().count() == 1;
    return host.witnesses.lanes().stream()
        .filter(lane -> lane.id().number() == 0 && lane.isKept())
        .map(
            lane ->
                new LoggedSettings(
                    lane.id().home(),
                    new CommittedSettings(lane).get(),
                    isLevel(lane, nowNanos) && (isWhole || !lanes.contains(lane))))
        .toList();
  }

  /** A lane that no leader has vouched for may be a drill's. */
  void tick(long nowNanos) {
    if (nowNanos >= limitedUntilNanos) searchLimit = Optional.empty();
    newest = HomeSettings.NONE;
    for (int lane = 0; lane < lanes.size(); lane++) {
      var its = committed.get(lane).get();
      if (its.version() > newest.version() && isLevel(lanes.get(lane), nowNanos)) newest = its;
    }
  }

  /** The configuration that a lane's leader should write now, if its settings are to change. */
  Optional<Configuration> next(Group group, long nowNanos) {
    var present = group.configuration();
    long version = present.settings().version();
    if (newest.version() > version) return Optional.of(present.with(newest));
    boolean decides = group.lane.id().number() == 0 && nowNanos < proposedUntilNanos;
    if (!decides || proposal.version() != version) return Optional.empty();
    // By the clock, a home that has lost its log does not give a version out again.
    long next = Math.max(version + 1, host.wallMillis.getAsLong());
    return Optional.of(present.with(proposal.numbered(next)));
  }

  private static boolean isLevel(Lane lane, long nowNanos) {
    return lane.asOfNanos().isPresent() && nowNanos - lane.asOfNanos().getAsLong() < CURRENT_NANOS;
  }
}
