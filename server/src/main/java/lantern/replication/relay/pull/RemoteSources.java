package lantern.replication.relay.pull;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import lantern.base.cluster.Topology;
import lantern.base.meter.Streak;
import lantern.base.topic.Epoch;
import lantern.replication.relay.message.RelayTiming;
import lantern.replication.relay.message.WanCodec;
import lantern.replication.relay.message.WanMessage.Advert;
import lantern.replication.relay.state.LocalLane;
import lantern.replication.relay.state.RelayContext;
import lantern.replication.wan.WanLink;
import org.jspecify.annotations.Nullable;

/**
 * Finds the replica that serves a lane in each other region, and tells when one has fallen silent.
 * While that one is silent, outvoted or unfed, it asks others there. In the home and in its
 * parent's region a puller keeps in touch with a second replica, to tell a pause from a cut.
 */
final class RemoteSources {
  /** Adverts differ by this much through their ages and the links' lengths alone. */
  private static final long NOISE_NANOS = 2 * RelayTiming.POLL_NANOS;

  /** How long past its promise a source must be quiet to be overdue. */
  private static final long PATIENCE_NANOS = RelayTiming.SLOW_NANOS;

  /** Longer than a region takes to replace a puller that has died, and to say so. */
  private static final long OUT_OF_REACH_NANOS = 6 * RelayTiming.POLL_NANOS;

  /** Trying a thin replica again makes the lane seconds late, and leaving it alone costs little. */
  private static final long AVOID_NANOS = MINUTES.toNanos(10);

  /** Even if no other will do, so that a lane does not go round replicas that are all thin. */
  private static final long MIN_AVOID_NANOS = SECONDS.toNanos(20);

  /** One that offered the lane and sent none of it is tried last for so long. */
  private static final long LAST_CHOICE_NANOS = SECONDS.toNanos(30);

  /** Who is polled in one region. */
  private static final class Search {
    final List<ReplicaId> preference;
    ReplicaId puller;
    @Nullable ReplicaId scout;
    long scoutUntilNanos;

    /** One more that is polled for a while, to see whether its way here queues. */
    int sampled;

    long sampledUntilNanos = Long.MIN_VALUE;

    /** The puller is not heard, though a neighbour that names it has been. */
    final Streak outOfReach = new Streak();

    Search(List<ReplicaId> preference) {
      this.preference = preference;
      this.puller = preference.getFirst();
    }
  }

  private final RelayContext context;
  private final LaneId lane;
  private final WanCodec codec;
  private final Topology.Changes changes;
  private final Map<Region, Search> searches = new LinkedHashMap<>();
  private final Map<ReplicaId, RemoteSource> polled = new LinkedHashMap<>();
  private final Map<ReplicaId, Long> avoidedUntilNanos = new HashMap<>();
  private final Map<ReplicaId, Long> failedAtNanos = new HashMap<>();
  private long graceNanos;

  RemoteSources(RelayContext context, LaneId lane, WanCodec codec) {
    this.context = context;
    this.lane = lane;
    this.codec = codec;
    this.changes = context.topology().changes();
    relist();
  }

  private void relist() {
    for (var region : context.topology().regions()) {
      if (region.equals(context.region())) continue;
      var next = new Search(context.topology().preferenceOrder(region, lane));
      var old = searches.get(region);
      if (old != null && old.preference.equals(next.preference)) continue;
      if (old != null && next.preference.contains(old.puller)) next.puller = old.puller;
      searches.put(region, next);
    }
  }

  Collection<RemoteSource> all() {
    return polled.values();
  }

  @Nullable RemoteSource on(WanLink link) {
    return polled.get(link.peer());
  }

  /** The link to the replica that serves the lane best in its home. */
  WanLink homeLink() {
    return context.wan().link(search(lane.home()).puller);
  }

  /**
   * When it will count as silent, unless more is heard. What it owes is then asked of others, and
   * would come twice if it had only been held up. So one that owes something is given time for a
   * pause, unless its whole region has gone quiet with it or has itself given it up.
   */
  long silentAtNanos(RemoteSource source, long nowNanos) {
    if (source.advert() == null) return nowNanos;
    long dueAtNanos = dueAtNanos(source, nowNanos);
    long overdueAtNanos = dueAtNanos + PATIENCE_NANOS;
    if (!source.owesAnything() || isReportedGone(source, nowNanos)) return overdueAtNanos;
    long pauseOverAtNanos = dueAtNanos + RelayTiming.PAUSE_NANOS;
    return Math.clamp(regionQuietAtNanos(source, nowNanos), overdueAtNanos, pauseOverAtNanos);
  }

  private boolean isReportedGone(RemoteSource source, long nowNanos) {
    // A sender that has asked for much slack may outlast its neighbours' patience, and not know.
    if (source.link().peerSlackNanos() >= RelayTiming.PAUSE_NANOS / 3) return false;
    for (var other : polled.values()) {
      if (isWitness(other, source, nowNanos) && other.hasGivenUp(source)) return true;
    }
    return false;
  }

  /** When a witness will be overdue too, with nothing heard from anyone in their region. */
  private long regionQuietAtNanos(RemoteSource source, long nowNanos) {
    long witnessDueAtNanos = Long.MAX_VALUE - PATIENCE_NANOS;
    for (var other : polled.values()) {
      // One that the source saw die would be quiet in any case, and shows no cut.
      if (!isWitness(other, source, nowNanos) || source.hasGivenUp(other)) continue;
      witnessDueAtNanos = Math.min(witnessDueAtNanos, dueAtNanos(other, nowNanos));
    }
    long regionHeardAtNanos = context.wan().heardAtNanos(source.region());
    return Math.max(witnessDueAtNanos, regionHeardAtNanos) + PATIENCE_NANOS;
  }

  /** A witness is a neighbour of the source that did not fall silent before it. */
  private boolean isWitness(RemoteSource other, RemoteSource source, long nowNanos) {
    return !other.equals(source)
        && other.region().equals(source.region())
        && other.advert() != null
        && dueAtNanos(other, nowNanos) + PATIENCE_NANOS >= dueAtNanos(source, nowNanos);
  }

  private long dueAtNanos(RemoteSource source, long nowNanos) {
    return source.dueAtNanos(nowNanos) + graceNanos;
  }

  boolean isHeard(RemoteSource source, long nowNanos) {
    return nowNanos < silentAtNanos(source, nowNanos);
  }

  /** Its advert, if it is heard and would serve this puller. */
  @Nullable Advert offer(RemoteSource source, long nowNanos) {
    var advert = source.advert();
    return advert != null && advert.serves() && isHeard(source, nowNanos) ? advert : null;
  }

  /** That of the source which has heard the home last, if any that would serve is fed. */
  @Nullable Epoch homeEpoch(long nowNanos) {
    Advert freshest = null;
    for (var source : polled.values()) {
      var advert = offer(source, nowNanos);
      if (advert == null || !LocalLane.isFed(advert.unfedNanos())) continue;
      if (source.isHome()) return advert.epoch();
      if (freshest == null || advert.unfedNanos() < freshest.unfedNanos()) freshest = advert;
    }
    return freshest == null ? null : freshest.epoch();
  }

  /** How much older its copy is than the newest on offer, by the lane's clock, beyond the noise. */
  long behindNanos(RemoteSource source, long nowNanos) {
    var own = source.advert();
    if (own == null || (source.isHome() && LocalLane.isFed(own.unfedNanos()))) return 0;
    long aheadMillis = 0;
    for (var other : polled.values()) {
      var advert = offer(other, nowNanos);
      if (advert != null && advert.epoch().equals(own.epoch())) {
        aheadMillis = Math.max(aheadMillis, other.clockMillis() - source.clockMillis());
      }
    }
    return Math.max(
        0, MILLISECONDS.toNanos(Math.min(aheadMillis, Integer.MAX_VALUE)) - NOISE_NANOS);
  }

  /**
   * One in each region that seems to hold the history being pulled, since a region's replicas share
   * its link. Each entry is checked all the same.
   */
  List<RemoteSource> helpers(@Nullable RemoteSource parent, Epoch ownEpoch, long nowNanos) {
    var parents = parent == null ? null : parent.advert();
    var epoch = parents == null ? ownEpoch : parents.epoch();
    var helpers = new LinkedHashMap<Region, RemoteSource>();
    for (var source : all()) {
      var advert = offer(source, nowNanos);
      if (advert == null || !advert.epoch().equals(epoch)) continue;
      var other = helpers.get(source.region());
      if (other == null || source.equals(parent) || (!other.equals(parent) && isAvoided(other)))
        helpers.put(source.region(), source);
    }
    return new ArrayList<>(helpers.values());
  }

  /** Whether it could take a steady share of the lane off the parent's link. */
  boolean keepsUpBeside(RemoteSource source, RemoteSource parent, long nowNanos) {
    return source.advert() instanceof Advert advert
        && !source.region().equals(parent.region())
        && behindNanos(source, nowNanos) == 0
        && !advert.path().upstream().contains(context.region());
  }

  void receive(WanLink link, Advert advert, long nowNanos) {
    var source = on(link);
    if (source != null) source.receive(advert);
    if (changes.take()) relist();
    var search = search(link.region());
    var named = advert.puller();
    if (named == null || !search.preference.contains(named)) return;
    var present = polled.get(search.puller);
    var known = present != null && isHeard(present, nowNanos) ? present.advert() : null;
    boolean knowsBetter =
        known == null
            || link.peer().equals(search.puller)
            || advert.side().beats(known.side())
            || (LocalLane.isFed(advert.unfedNanos()) && !LocalLane.isFed(known.unfedNanos()));
    if (!knowsBetter) return;
    if (!named.equals(search.puller)) search.outOfReach.reset();
    search.puller = named;
  }

  /** Its own way here is too thin for the lane, so its neighbours are preferred for a while. */
  void avoid(RemoteSource source, long nowNanos) {
    avoidedUntilNanos.put(source.link().peer(), nowNanos + AVOID_NANOS);
  }

  /** Polls the next of a source's neighbours that is not polled yet, for so long. */
  void sampleNeighbourOf(RemoteSource source, long nanos, long nowNanos) {
    var search = search(source.region());
    for (int left = search.preference.size(); left > 0; left--) {
      search.sampled = (search.sampled + 1) % search.preference.size();
      if (!polled.containsKey(search.preference.get(search.sampled))) break;
    }
    search.sampledUntilNanos = nowNanos + nanos;
  }

  /**
   * Gives those that were found thin a while ago another chance, and says whether there were any.
   */
  boolean forgive(long nowNanos) {
    return avoidedUntilNanos
        .values()
        .removeIf(untilNanos -> nowNanos - (untilNanos - AVOID_NANOS) > MIN_AVOID_NANOS);
  }

  boolean isAvoided(RemoteSource source) {
    return avoidedUntilNanos.containsKey(source.link().peer());
  }

  /** It is heard, and offers the lane, but did not send what it was asked for. */
  void noteFailure(RemoteSource source, long nowNanos) {
    failedAtNanos.put(source.link().peer(), nowNanos);
  }

  boolean hasFailed(RemoteSource source) {
    return failedAtNanos.containsKey(source.link().peer());
  }

  /** More than any other cost of using a source, and the more the later it failed. Or 0. */
  long failureCostNanos(RemoteSource source, long nowNanos) {
    return failedAtNanos.get(source.link().peer()) instanceof Long atNanos
        ? 2 * LAST_CHOICE_NANOS - (nowNanos - atNanos)
        : 0;
  }

  private boolean isOutOfFavour(ReplicaId id) {
    return avoidedUntilNanos.containsKey(id) || failedAtNanos.containsKey(id);
  }

  /** Whether to ask it to serve though it is not its region's puller. In the home all do. */
  boolean wantsStandIn(RemoteSource source, long nowNanos) {
    var search = search(source.region());
    return !source.isHome()
        && (search.outOfReach.hasLasted(OUT_OF_REACH_NANOS, nowNanos)
            || isOutOfFavour(search.puller));
  }

  /** Silence proves little while this replica is itself paused or busy. */
  void allowFor(long graceNanos) {
    this.graceNanos = graceNanos;
  }

  /** Chooses whom to poll, and returns those that are new. */
  List<RemoteSource> tick(boolean isPulling, long nowNanos) {
    if (changes.take()) relist();
    var ids = new ArrayList<ReplicaId>();
    avoidedUntilNanos.values().removeIf(untilNanos -> nowNanos > untilNanos);
    failedAtNanos.values().removeIf(atNanos -> nowNanos - atNanos > LAST_CHOICE_NANOS);
    searches.forEach(
        (region, search) -> {
          if (!context.topology().keeps(region, lane.home())) return;
          boolean wantsSecond = (isPulling && region.equals(lane.home())) || isFedFrom(region);
          choose(search, wantsSecond, ids, nowNanos);
          if (nowNanos < search.sampledUntilNanos) ids.add(search.preference.get(search.sampled));
          search.outOfReach.note(isOutOfReach(search, nowNanos), nowNanos);
        });
    polled.entrySet().removeIf(it -> !ids.contains(it.getKey()) && !it.getValue().owesAnything());
    var added = new ArrayList<RemoteSource>(0);
    for (var id : ids) {
      if (polled.containsKey(id)) continue;
      var link = context.wan().link(id);
      added.add(new RemoteSource(link, codec, link.region().equals(lane.home()), context.random()));
      polled.put(id, added.getLast());
    }
    return added;
  }

  private boolean isOutOfReach(Search search, long nowNanos) {
    var puller = search.puller;
    if (isHeard(puller, nowNanos)) return false;
    if (search.outOfReach.holds()) return true; // The scout that told of it may have moved on.
    for (var other : polled.values()) {
      if (other.advert() instanceof Advert advert
          && puller.equals(advert.puller())
          && isHeard(other, nowNanos)) return true;
    }
    return false;
  }

  private boolean isFedFrom(Region region) {
    for (var source : polled.values()) {
      if (source.isFeeding() && source.region().equals(region)) return true;
    }
    return false;
  }

  private void choose(Search search, boolean wantsSecond, List<ReplicaId> ids, long nowNanos) {
    ids.add(search.puller);
    var preference = search.preference;
    boolean found = isSound(search.puller, nowNanos);
    if (preference.size() == 1 || (found && !wantsSecond)) return;
    var second = preference.get(preference.getFirst().equals(search.puller) ? 1 : 0);
    ids.add(second);
    if (preference.size() == 2 || (found && isHeard(second, nowNanos))) return;
    // Those that failed together may stand together in the order, so the scout is drawn.
    var scout = search.scout;
    boolean isOfUse =
        scout != null
            && (found
                ? !scout.equals(search.puller) && isHeard(scout, nowNanos)
                : isSound(scout, nowNanos) && !isParent(scout));
    if (scout == null || (nowNanos >= search.scoutUntilNanos && !isOfUse)) {
      var unpolled = preference.stream().filter(id -> !ids.contains(id)).toList();
      scout = unpolled.get(context.random().nextInt(unpolled.size()));
      search.scout = scout;
      long roundTripNanos = context.wan().link(scout).roundTripNanos();
      search.scoutUntilNanos = nowNanos + roundTripNanos + RelayTiming.POLL_NANOS;
    }
    ids.add(scout);
  }

  private boolean isHeard(ReplicaId id, long nowNanos) {
    return polled.get(id) instanceof RemoteSource source && isHeard(source, nowNanos);
  }

  private boolean isParent(ReplicaId id) {
    return polled.get(id) instanceof RemoteSource source && source.subscription() != null;
  }

  private boolean isSound(ReplicaId id, long nowNanos) {
    var source = polled.get(id);
    var advert = source == null ? null : offer(source, nowNanos);
    return advert != null
        && advert.side().isMajority()
        && LocalLane.isFed(advert.unfedNanos())
        && !isOutOfFavour(id);
  }

  private Search search(Region region) {
    return Objects.requireNonNull(searches.get(region));
  }
}
