package lantern.edge.revocation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lantern.base.admission.PublishService;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.cluster.UndatedTokens;
import lantern.base.identity.RevocationKey;
import lantern.base.identity.TokenId;
import lantern.base.meter.RevocationMeters;
import lantern.base.revoked.Revocation;
import lantern.base.topic.Freshness;
import lantern.base.topic.Topics;
import lantern.edge.delivery.Delivery;
import lantern.edge.delivery.Session;
import lantern.edge.revocation.RequestPasses.Use;

/**
 * Holds the tokens of one thread's clients against every home's revocations. A token that any home
 * has revoked is void in all. One passes only if some home vouches for it, by having every
 * revocation that could name it.
 */
public final class Revocations {
  /** After this, a subscriber gets {@code not_ready} for the homes that are still unknown. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(6);

  /** A home that a process has not come to know in this long may need an operator. */
  private static final long REPAIR_AFTER_NANOS = SECONDS.toNanos(10);

  /** An epoch that is dated further ahead came from a wrong clock, and would void every token. */
  private static final long CLOCKS_DIFFER_SECONDS = 60;

  final Topology topology;
  final PublishService publisher;
  final Freshness freshness;
  final HeadFollowers heads;
  final RecentRevocations recent;
  final RevocationMeters meters;

  private final Region own;
  private final UndatedTokens undated;
  private final LongSupplier wallMillis;
  private final Map<Region, HomeRevocations> homes = new LinkedHashMap<>();
  private final Map<RevocationKey, KeyInUse> inUse = new LinkedHashMap<>();
  private final SequencedSet<Pass> waiting = new LinkedHashSet<>();
  private final Queue<Pass> voided = new ArrayDeque<>();

  /** Some known home has every revocation of the tokens that were issued from then on. */
  private long rememberedFromSecond = Long.MAX_VALUE;

  /** Every known home says so of the tokens from before then. */
  private boolean voidsOlderTokens;

  /** That second, once every home is known and says so, and no copy can make it earlier. */
  private long voidBeforeSecond;

  private int undatedConnections;
  private boolean hasEndedUndated;
  private boolean isStarting = true;
  private long nowNanos;
  private long startedNanos;
  private long tickedNanos;

  /**
   * @param recentBytes for the table of recent revocations
   * @param wake asks, from any thread, for a call to {@link #work} soon
   */
  public Revocations(
      Topology topology,
      Region own,
      Topics topics,
      Freshness freshness,
      PublishService publisher,
      UndatedTokens undated,
      LongSupplier wallMillis,
      long recentBytes,
      RevocationMeters meters,
      Runnable wake,
      long nowNanos) {
    this.topology = topology;
    this.own = own;
    this.undated = undated;
    this.freshness = freshness;
    this.wallMillis = wallMillis;
    this.publisher = publisher;
    this.heads = new HeadFollowers(topics, wake);
    this.recent = new RecentRevocations(recentBytes);
    this.meters = meters;
    this.nowNanos = nowNanos;
  }

  /**
   * Lets a session use only the homes that are known not to have revoked a token.
   *
   * @param onJudged runs once those homes are known, which may be before this returns
   * @param onRevoked is given the cause, and must end the session. It may run before this returns
   */
  public Pass guard(TokenId id, Session session, Runnable onJudged, Consumer<String> onRevoked) {
    session.awaitClearance();
    var pass =
        new Pass(this, id, PATIENCE_NANOS) {
          @Override
          void judged() {
            session.keepHomes(home -> mayGoOn(home, this));
            session.clear(home -> knows(home, Use.READING));
            onJudged.run();
          }

          @Override
          void doubt(Region home) {
            session.keepHomes(other -> !other.equals(home));
          }

          @Override
          void revoked() {
            close();
            meters.refused.increment();
            onRevoked.accept(whyVoid().cause());
          }
        };
    open(pass);
    pass.isUndatedConnection = pass.isOpen && id.isUndated();
    if (pass.isUndatedConnection) {
      undatedConnections++;
      noteUndatedUse();
    }
    return pass;
  }

  /** Starts following the homes. A process with auth off never needs to. */
  public void start() {
    if (!homes.isEmpty()) return;
    startedNanos = nowNanos;
    tick();
  }

  /** Call it before delivering, and at least once in each {@link Delivery#TICK}. */
  public void work(long nowNanos) {
    this.nowNanos = nowNanos;

    if (homes.isEmpty()) return;
    if (nowNanos - tickedNanos >= Delivery.TICK.toNanos() / 2) tick();
    else takeNews();
    homes.forEach(this::reviewBound);
    while (!waiting.isEmpty() && !mustWait(waiting.getFirst())) waiting.removeFirst().judged();
  }

  /** Says that the process takes no clients, so that its return counts as a start. */
  public void noteUnready() {
    homes.values().forEach(HomeRevocations::noteUnready);
  }

  boolean isWaiting(Pass pass) {
    return waiting.contains(pass);
  }

  long nowNanos() {
    return nowNanos;
  }

  Collection<KeyInUse> keysInUse() {
    return inUse.values();
  }

  /** By the wall clock. */
  long secondAt(long nanos) {
    return (wallMillis.getAsLong() - NANOSECONDS.toMillis(nowNanos - nanos)) / 1000;
  }

  boolean knows(Region region, Pass pass, Use use) {
    if (!(homes.get(region) instanceof HomeRevocations home)) return false;
    return mayRepair(use) || (home.isKnownFor(use) && isAnswered(pass, region, home));
  }

  /** A renewed token keeps its subscriptions, however far behind their home is. */
  boolean mayGoOn(Region region, Pass pass) {
    return !pass.id.isRevocable()
        || (homes.get(region) instanceof HomeRevocations home
            && home.hasBoundedLag()
            && isAnswered(pass, region, home));
  }

  private boolean isAnswered(Pass pass, Region region, HomeRevocations home) {
    return home.isOpen() && pass.isAnsweredBy(region) && isVouchedFor(pass, home);
  }

  private void reviewBound(Region region, HomeRevocations home) {
    // The port ends those of a home that has just been barred, and says where to go.
    if (!home.takeLossOfBound() || !topology.residency().allows(own, region)) return;
    for (KeyInUse user : List.copyOf(inUse.values())) user.passes().forEach(it -> it.doubt(region));
  }

  /** A home that is down cannot say whom it has revoked, and stays down until it is repaired. */
  private boolean mayRepair(Use use) {
    return use == Use.REPAIRING && nowNanos - startedNanos > REPAIR_AFTER_NANOS;
  }

  /** A home that has yet to copy the earlier revocations needs one that has them to answer. */
  private boolean isVouchedFor(Pass pass, HomeRevocations home) {
    if (vouches(home, pass.id)) return true;
    for (var other : homes.entrySet()) {
      if (vouches(other.getValue(), pass.id)
          && other.getValue().wasHeardSince(home.remembersFromSecond())
          && pass.isAnsweredBy(other.getKey())) return true;
    }
    return false;
  }

  private boolean vouches(HomeRevocations home, TokenId token) {
    if (token.isUndated()) {
      return undated.rule() == UndatedTokens.Rule.TAKEN
          && (home.remembersFromSecond() == 0 || hasAllThatIsLeft(home));
    }
    if (token.issuedAtSeconds() >= home.remembersFromSecond()) return true;
    return hasAllThatIsLeft(home) && !voidsOlderTokens;
  }

  private boolean hasAllThatIsLeft(HomeRevocations home) {
    return home.hasBeenKnown()
        && home.remembersFromSecond() <= rememberedFromSecond
        && home.coverage().isWhole();
  }

  private boolean hasVoucher(TokenId token) {
    for (var home : homes.values()) if (vouches(home, token)) return true;
    return false;
  }

  /** Whether its revocation could have been forgotten, by its date or for want of one. */
  boolean isVoidByDate(TokenId token) {
    if (token.isUndated()) return undated.rule() == UndatedTokens.Rule.REFUSED;
    return token.isRevocable() && token.issuedAtSeconds() < voidBeforeSecond;
  }

  void noteUndatedUse() {
    if (undated.rule() == UndatedTokens.Rule.TAKEN)
      undated.note(new UndatedTokens.Sighting(null, nowNanos));
  }

  void take(Revocation notice) {
    recent.add(notice);
    if (inUse.get(notice.key()) instanceof KeyInUse user) raise(user, notice.before());
  }

  void raise(KeyInUse user, long before) {
    voided.addAll(user.raise(before));
  }

  void open(Pass pass) {
    if (pass.id.isRevocable()) start();
    var keys = new ArrayList<KeyInUse>(2);
    for (RevocationKey key : pass.id.keys()) keys.add(use(key, pass.id.time(key.claim())));
    for (KeyInUse user : keys) user.add(pass);
    pass.keys = List.copyOf(keys);

    pass.isOpen = true;
    if (pass.isRevoked()) pass.revoked();
    if (!pass.isOpen) return;
    if (mustWait(pass)) waiting.add(pass);
    else pass.judged();
  }

  void close(Pass pass) {
    if (!pass.isOpen) return;
    pass.isOpen = false;
    if (pass.isUndatedConnection) undatedConnections--;
    waiting.remove(pass);
    for (KeyInUse user : pass.keys) {
      if (user.remove(pass)) continue;
      inUse.remove(user.key);
      user.lookups.forEach(HomeLookups.Lookup::close);
    }
  }

  private KeyInUse use(RevocationKey key, long time) {
    var user = inUse.computeIfAbsent(key, KeyInUse::new);
    user.before = Math.max(user.before, recent.before(key));
    if (time >= user.coveredFrom) return user;
    if (recent.isCompleteFor(key.claim(), time)) {
      user.coveredFrom = time;
    } else {
      user.coveredFrom = 0;
      for (var home : homes.values()) if (home.isOpen()) home.lookUp(user, true);
    }
    return user;
  }

  private boolean mustWait(Pass pass) {
    return pass.id.isRevocable()
        && !pass.isRevoked()
        && (isStarting || !hasVoucher(pass.id) || pass.awaitsLookup())
        && nowNanos - pass.waitsUntilNanos < 0;
  }

  private void takeNews() {
    heads.takeNews();
    for (var home : homes.values()) home.coverage().review();
    // A mark that has just been read may be later than the notices that have been taken.
    heads.takeNews();
    for (var home : homes.values()) home.actOnGaps();
    dateHistories();
    if (!hasEndedUndated && undated.rule() == UndatedTokens.Rule.REFUSED) {
      hasEndedUndated = true;
      findVoidPasses();
    }
    isStarting = false;
    for (var home : homes.values()) isStarting |= home.isWorthWaitingFor();
    for (Pass pass; (pass = voided.poll()) != null; ) if (pass.isOpen) pass.revoked();
  }

  private void dateHistories() {
    boolean knowsAll = true;
    rememberedFromSecond = Long.MAX_VALUE;
    voidsOlderTokens = true;
    for (var home : homes.values()) {
      rememberedFromSecond = Math.min(rememberedFromSecond, home.remembersFromSecond());
      voidsOlderTokens &= !home.hasBeenKnown() || home.voidsOlderTokens();
      knowsAll &= home.hasBeenKnown();
    }
    if (rememberedFromSecond < voidBeforeSecond) voidBeforeSecond = 0;
    if (!voidsOlderTokens || rememberedFromSecond == voidBeforeSecond) return;
    voidsOlderTokens =
        rememberedFromSecond <= wallMillis.getAsLong() / 1000 + CLOCKS_DIFFER_SECONDS;
    if (!knowsAll || !voidsOlderTokens) return;
    if (homes.values().stream().noneMatch(this::hasAllThatIsLeft)) return;
    voidBeforeSecond = rememberedFromSecond;
    findVoidPasses();
  }

  private void findVoidPasses() {
    for (KeyInUse user : inUse.values()) voided.addAll(user.voidPasses());
  }

  private void tick() {
    tickedNanos = nowNanos;
    if (undatedConnections > 0) noteUndatedUse();
    List<Region> listed = topology.homesKeptIn(own);
    for (var home : List.copyOf(homes.entrySet())) {
      boolean hasSameLanes =
          home.getValue().coverage().lanes().equals(topology.lanes(home.getKey()));
      if (listed.contains(home.getKey()) && hasSameLanes) continue;
      home.getValue().close();
      homes.remove(home.getKey());
    }
    for (Region home : listed) homes.computeIfAbsent(home, _ -> new HomeRevocations(home, this));
    var standings = homes.keySet().stream().map(freshness::of).toList().iterator();
    heads.retry();
    takeNews();
    for (var home : homes.values()) home.settle(standings.next());
    for (Pass pass : waiting.stream().filter(it -> !mustWait(it)).toList()) {
      if (waiting.remove(pass)) pass.judged();
    }
  }
}
