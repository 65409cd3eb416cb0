package lantern.node.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Levels;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.cluster.UndatedTokens;
import lantern.base.meter.Streak;
import lantern.base.peer.Channel;
import lantern.base.peer.Endpoint;
import lantern.base.peer.Link;
import lantern.base.peer.WireReader;
import lantern.base.peer.WireWriter;
import lantern.replication.wan.Priority;
import lantern.replication.wan.Wan;
import org.jspecify.annotations.Nullable;

/**
 * Raises the cluster's feature level, in two steps that each need every listed replica. Once all
 * have given the release its trial, each raises its {@linkplain Levels floor}. Once all have stored
 * that, the level is in force. So a replica that is down or cut off holds the level back, and one
 * that has let it rise cannot return with an older release.
 *
 * <p>The trial begins again whenever an older release is heard, or an {@linkplain UndatedTokens
 * undated token} is used. An older release cannot report those, but its clients show them again
 * when it goes.
 *
 * <p>A replica polls the others only while its release has a level that is not in force.
 */
final class Upgrade implements Endpoint {
  private static final System.Logger LOG = System.getLogger(Upgrade.class.getName());

  /** How long a notice, an operator's order or the sound of an older peer counts. */
  private static final long FRESH_NANOS = SECONDS.toNanos(3);

  private static final long POLL_NANOS = SECONDS.toNanos(1);

  /** A large cluster polls more seldom, so that a replica's cost does not grow with it. */
  private static final long POLL_NANOS_PER_REPLICA = MILLISECONDS.toNanos(50);

  private static final long REVIEW_NANOS = MILLISECONDS.toNanos(50);

  /**
   * What a replica says of itself.
   *
   * @param listed a digest of the replicas in its config file
   * @param runs what it could move to now: its floor, while it hears an older release or stops
   * @param tried what it has run for the whole trial
   * @param floor the one on its disk
   * @param isUpgrade it knows that the cluster has run an older release, and has yet to leave that
   *     behind. One of 0.7.0 leaves it out.
   */
  record Notice(
      int listed,
      FeatureLevel runs,
      FeatureLevel tried,
      FeatureLevel floor,
      FeatureLevel inForce,
      boolean isUpgrade) {
    static Notice read(WireReader in) {
      Supplier<FeatureLevel> level = () -> FeatureLevel.nearest(in.count());
      return new Notice(
          in.int32(),
          level.get(),
          level.get(),
          level.get(),
          level.get(),
          !in.hasMore() || in.flag());
    }

    byte[] encode(boolean wantsAnswer) {
      var out = new WireWriter().number(wantsAnswer ? 1 : 0).int32(listed);
      for (var level : List.of(runs, tried, floor, inForce)) out.number(level.number());
      return out.flag(isUpgrade).toBytes();
    }
  }

  private record Heard(Notice notice, long atNanos) {}

  private final ReplicaId self;
  private final Levels levels;
  private final FeatureLevel newest;
  private final Supplier<Optional<FeatureLevel>> founded;
  private final Channel neighbours;
  private final Wan wan;
  private List<List<ReplicaId>> regions = List.of();
  private List<ReplicaId> others = List.of();
  private int listed;
  private final long startedAtNanos;
  private final Map<ReplicaId, Heard> heard = new HashMap<>();
  private @Nullable Notice told;
  private long toldAtNanos;
  private long reviewAtNanos;
  private long orderedUntilNanos;
  private boolean isStopping;
  private boolean isUpgrade;

  /** Holds while every listed replica says that its trial is over. */
  private final Streak allHaveTried = new Streak();

  /**
   * @param founded a level that every leader of this replica's home has known. A cluster that has
   *     never run an older release has none to go back to, and needs no trial.
   */
  Upgrade(
      ReplicaId self,
      Topology topology,
      Levels levels,
      Supplier<Optional<FeatureLevel>> founded,
      Channel neighbours,
      Wan wan,
      long nowNanos) {
    this.self = self;
    this.levels = levels;
    this.newest = levels.release().newest();
    this.founded = founded;
    this.neighbours = neighbours;
    this.wan = wan;
    topology.follow(
        () -> {
          regions =
              topology.regions().stream()
                  .map(topology::replicas)
                  .filter(it -> !it.isEmpty())
                  .toList();
          var all = regions.stream().flatMap(List::stream).toList();
          others = all.stream().filter(id -> !id.equals(self)).toList();
          listed = all.stream().map(ReplicaId::name).sorted().toList().hashCode();
        });
    this.startedAtNanos = nowNanos;
    this.reviewAtNanos = nowNanos;
    this.orderedUntilNanos = nowNanos;
    neighbours.deliverTo(this);
    wan.listen(Wan.User.UPGRADE, (link, in, _, atNanos) -> receive(link.peer(), in, atNanos));
  }

  @Override
  public void receive(Link link, WireReader in, long nowNanos) {
    receive(link.peer(), in, nowNanos);
  }

  private void receive(ReplicaId from, WireReader in, long nowNanos) {
    boolean wantsAnswer = in.kind(2) == 1;
    heard.put(from, new Heard(Notice.read(in), nowNanos));
    if (wantsAnswer) send(from, own(nowNanos).encode(false), nowNanos);
  }

  /** It sets no time of its own. */
  @Override
  public long turn(long nowNanos) {
    lookForOlderRelease();
    if (nowNanos < reviewAtNanos || (told == null && levels.allows(newest))) return Long.MAX_VALUE;
    reviewAtNanos = nowNanos + REVIEW_NANOS;
    rise(nowNanos);
    var own = own(nowNanos);
    boolean isDone = levels.allows(newest);
    if (!own.equals(told) || nowNanos - toldAtNanos >= pollNanos(nowNanos)) {
      byte[] message = own.encode(!isDone);
      for (var id : others) send(id, message, nowNanos);
      toldAtNanos = nowNanos;
    }
    told = isDone ? null : own;
    if (isDone) LOG.log(System.Logger.Level.INFO, "at feature level {0}", newest.number());
    return Long.MAX_VALUE;
  }

  /** An operator waives the trial. The command repeats this until the level has risen. */
  void finish(long nowNanos) {
    orderedUntilNanos = nowNanos + FRESH_NANOS;
  }

  /** It may come back with an older release. */
  void drain() {
    isStopping = true;
  }

  UpgradeReport report(long nowNanos) {
    return new UpgradeReport(
        levels.inForce(),
        levels.floor(),
        newest,
        olderPeer(nowNanos).orElse(null),
        Duration.ofNanos(levels.floor() == newest ? 0 : trialLeftNanos(nowNanos)),
        levels
            .undatedTokens()
            .lastUse()
            .filter(it -> levels.floor() != newest && trialLeftSince(it.atNanos(), nowNanos) > 0)
            .map(it -> Objects.requireNonNullElse(it.gateway(), self))
            .orElse(null));
  }

  private void lookForOlderRelease() {
    if (isUpgrade || !levels.floor().isBelow(FeatureLevel.RELEASE_0_8)) return;
    isUpgrade =
        founded.get().filter(it -> it.isBelow(FeatureLevel.RELEASE_0_8)).isPresent()
            || levels.older().isPresent()
            || heard.values().stream().anyMatch(it -> it.notice.isUpgrade);
    if (isUpgrade) levels.undatedTokens().learn(UndatedTokens.Rule.TAKEN);
  }

  private void rise(long nowNanos) {
    var own = own(nowNanos);
    var agreed =
        nowNanos < orderedUntilNanos
            ? ofAll(Notice::runs, own, nowNanos - FRESH_NANOS)
            : triedByAll(own, nowNanos);
    // A stray's floor must not shut out the older replicas that this one works with.
    levels.raiseFloor(agreed.max(ofAny(Notice::floor)).min(own.runs));
    levels.raiseFloor(inForceInMostOfARegion().min(newest));
    levels.enter(
        ofAll(Notice::floor, own, nowNanos - FRESH_NANOS)
            .max(ofAny(Notice::inForce))
            .min(own.floor));
  }

  /** Each must say so again after the last has, or one that was just killed could not go back. */
  private FeatureLevel triedByAll(Notice own, long nowNanos) {
    var tried = ofAll(Notice::tried, own, nowNanos - FRESH_NANOS);
    allHaveTried.note(levels.floor().isBelow(tried), nowNanos);
    return isNew() || !allHaveTried.holds()
        ? tried
        : ofAll(Notice::tried, own, allHaveTried.sinceNanos());
  }

  /** The highest level that every listed replica has given since that time. */
  private FeatureLevel ofAll(Function<Notice, FeatureLevel> part, Notice own, long sinceNanos) {
    var lowest = part.apply(own);
    for (var id : others) {
      if (!(heard.get(id) instanceof Heard(var notice, long atNanos))
          || atNanos < sinceNanos
          || notice.listed != listed) return FeatureLevel.OLDEST;
      lowest = lowest.min(part.apply(notice));
    }
    return lowest;
  }

  /** One stray cannot speak for a region, whose entries may already be of that level. */
  private FeatureLevel inForceInMostOfARegion() {
    var highest = FeatureLevel.OLDEST;
    for (var replicas : regions) {
      var rising =
          replicas.stream()
              .map(
                  id -> heard.get(id) instanceof Heard it ? it.notice.inForce : FeatureLevel.OLDEST)
              .sorted()
              .toList();
      highest = highest.max(rising.get((rising.size() - 1) / 2));
    }
    return highest;
  }

  private FeatureLevel ofAny(Function<Notice, FeatureLevel> part) {
    return heard.values().stream()
        .map(it -> part.apply(it.notice))
        .reduce(FeatureLevel.OLDEST, FeatureLevel::max);
  }

  private Notice own(long nowNanos) {
    // Gateways may have yet to find a process that has only just started.
    boolean hasListened = isNew() || nowNanos - startedAtNanos > FRESH_NANOS;
    boolean isClear = hasListened && !isStopping && olderPeer(nowNanos).isEmpty();
    var runs = isClear ? newest : levels.floor();
    var tried = trialLeftNanos(nowNanos) == 0 ? runs : levels.floor();
    return new Notice(
        listed,
        runs,
        tried,
        levels.storedFloor(),
        levels.inForce(),
        isUpgrade && !levels.allows(newest));
  }

  private Optional<ReplicaId> olderPeer(long nowNanos) {
    return levels
        .older()
        .filter(it -> nowNanos - it.heardAtNanos() <= FRESH_NANOS)
        .map(Levels.Older::peer);
  }

  private long trialLeftNanos(long nowNanos) {
    if (isNew()) return 0;
    long sinceNanos = levels.older().map(Levels.Older::heardAtNanos).orElse(startedAtNanos);
    long usedNanos =
        levels.undatedTokens().lastUse().map(UndatedTokens.Sighting::atNanos).orElse(sinceNanos);
    return Math.max(trialLeftSince(sinceNanos, nowNanos), trialLeftSince(usedNanos, nowNanos));
  }

  private long trialLeftSince(long sinceNanos, long nowNanos) {
    return Math.max(0, levels.release().trial().toNanos() - (nowNanos - sinceNanos));
  }

  private boolean isNew() {
    return !isUpgrade && founded.get().equals(Optional.of(newest));
  }

  private long pollNanos(long nowNanos) {
    if (nowNanos < orderedUntilNanos || allHaveTried.holds()) return POLL_NANOS;
    return Math.max(POLL_NANOS, POLL_NANOS_PER_REPLICA * others.size());
  }

  private void send(ReplicaId to, byte[] message, long nowNanos) {
    if (wan.isOfOtherRegion(to))
      wan.link(to).send(Wan.User.UPGRADE, Priority.CONTROL, message, nowNanos);
    else neighbours.send(to, message, nowNanos);
  }
}
