package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.admission.PublishService;
import lantern.base.cluster.FeatureLevel;
import lantern.base.cluster.Levels;
import lantern.base.cluster.Region;
import lantern.base.identity.TokenId;
import lantern.base.meter.RevocationMeters;
import lantern.base.revoked.Revocation;
import lantern.base.topic.Epoch;
import lantern.base.topic.Topic;
import lantern.edge.revocation.RequestPasses;
import lantern.edge.revocation.RequestPasses.Ruling;
import lantern.edge.revocation.RequestPasses.Use;
import lantern.edge.revocation.Revocations;

/** Revokes a world's tokens, and holds each use of one against the promise. */
public final class Revoker {
  /** A proof lasts 3 s, and the home's answer may have taken as long as any publish's. */
  private static final long WRITE_NANOS = SECONDS.toNanos(3 + 5);

  /** As many topics as a simulated gateway has room for. */
  private static final int CROWD = 1000;

  private record Stored(Revocation revocation, Region home, long atNanos, List<Epoch> epochs) {}

  record Port(Revocations revocations, RequestPasses requests) {}

  public final RevocationMeters meters = new RevocationMeters();
  public final List<TokenHolder> holders = new ArrayList<>();

  /** For the processes that get their first client from now on. */
  public long recentBytes = 1 << 20;

  /** Of the ports' clocks. */
  public long wallAheadMillis;

  /** A token that is dated before this second may be older than every home. */
  public long forgottenSecond;

  /** Some home always has every revocation, so no other may revive a token. */
  boolean hasLastingHome;

  private boolean hasRunOlderRelease;
  private final World world;
  private final Map<Program, Port> ports = new HashMap<>();
  private final List<Revocation> asked = new ArrayList<>();
  private final List<Stored> stored = new ArrayList<>();

  /** The last home's answer, for each call that was told that every home has stored it. */
  private final List<Stored> everywhere = new ArrayList<>();

  /** Ports get no page of a home's register, as over a link with no room. */
  public boolean refusesPages;

  /** Homes copy nothing, and notices get no row in the register. So 0.6.0 left its folders. */
  public boolean predatesRegisters;

  public Revoker(World world) {
    this.world = world;
    turnAuthOn();
  }

  /** Of each replica, as it starts. */
  private void turnAuthOn() {
    world.time.after(MILLISECONDS.toNanos(100), this::turnAuthOn);
    for (var machine : world.machines) {
      if (machine.isUp() && !predatesRegisters) machine.process.replica.copyRevocations();
    }
  }

  /** The cluster runs 0.7.0, which takes undated tokens. Call it before any home has formed. */
  public void stayAtLevelThree() {
    hasRunOlderRelease = true;
    run(new Levels.Release(FeatureLevel.OLDEST, Levels.Release.THIS.trial()));
  }

  /** Restarts the replicas on this release. */
  public void upgrade(Duration trial) {
    run(new Levels.Release(FeatureLevel.NEWEST, trial));
    world.settle();
  }

  private void run(Levels.Release release) {
    for (var machine : world.machines) {
      machine.release = release;
      if (machine.isUp()) Nemesis.startAsAdvised(machine.kill());
    }
  }

  public void finishUpgrade() {
    world.runUntil(
        "the level rises",
        () -> {
          var running =
              world.machines.stream().filter(Machine::isUp).map(it -> it.process).toList();
          running.forEach(it -> it.replica.finishUpgrade(it.nowNanos()));
          return running.stream().allMatch(Revoker::isAtLevelFour);
        });
  }

  private static boolean isAtLevelFour(Program process) {
    return process instanceof Instance it && it.replica.levels().allows(FeatureLevel.RELEASE_0_8);
  }

  /** That process takes a new request with the token. */
  void admitted(Program process, TokenId id) {
    Judge.require(
        !id.isUndated() || (hasRunOlderRelease && !isAtLevelFour(process)),
        "no undated token is taken in a new cluster, or at feature level 4");
  }

  public TokenHolder hold(TokenId id, List<? extends Host> hosts) {
    holders.add(new TokenHolder(world, this, id, hosts));
    return holders.getLast();
  }

  /** One attempt. The result fills with the homes that say they have stored it. */
  public Set<Region> revoke(Host via, Revocation revocation, List<Region> homes) {
    var done = new HashSet<Region>();
    if (!(via.running() instanceof Program process)) return done;
    asked.add(revocation);
    var listed = process.topology().regions();
    for (Region home : homes) {
      if (!listed.contains(home)) continue;
      var epochs = epochsOf(home);
      revocation.storeIn(
          home,
          process.topology(),
          predatesRegisters ? withNoRows(publisherOf(process)) : publisherOf(process),
          process.nowNanos(),
          failure -> {
            if (failure.isPresent()) return;
            done.add(home);
            stored.add(new Stored(revocation, home, world.time.nowNanos(), epochs));
            world.count("revocations stored");
            if (done.containsAll(listed)) everywhere.add(stored.getLast());
          });
    }
    return done;
  }

  /** Repeats it until those homes have stored it. */
  public void insist(Host via, Revocation revocation, List<Region> homes) {
    world.runUntil(
        "a revocation is stored",
        () -> {
          var done = revoke(via, revocation, homes);
          return world.time.run(SECONDS.toNanos(2), () -> done.size() == homes.size());
        });
  }

  /** Takes all of a gateway's room for lookups in that home, until the result is run. */
  public Runnable crowd(GatewayHost gateway, Region home) {
    if (!(gateway.running() instanceof Program process)
        || !process.topology().keeps(gateway.region, home)) return () -> {};
    var topics = process.topics();
    var tap = topics.tap(_ -> {});
    var crowd = new ArrayList<Topic>();
    for (int i = 0; i < CROWD; i++) {
      var topic = Topic.hidden(home.name(), "crowd/" + i).orElseThrow();
      crowd.add(topic);
      Runnable watch =
          () -> {
            if (!crowd.isEmpty()) tap.watch(topic);
          };
      if (topics.fetch(topic, () -> world.time.after(0, watch))) watch.run();
    }
    world.runFor(Duration.ofSeconds(1));
    return () -> {
      crowd.forEach(tap::unwatch);
      crowd.clear();
    };
  }

  public boolean knowsLag(Host host, Region home) {
    return host.running().standing(home).asOfNanos().isPresent();
  }

  /** What a request with that token may do in the host's own home. */
  public Ruling ruleOn(Host host, TokenId id, Use use) {
    var rulings = new ArrayList<Ruling>();
    portOf(host.running()).requests().ruleSoon(id, host.region, use, rulings::add);
    world.time.run(SECONDS.toNanos(3), () -> !rulings.isEmpty());
    return rulings.getFirst();
  }

  /** With no fault in force: every revoked token is out, and every other is served. */
  public void requireSettled() {
    world.runUntil(
        "a revoked token is out everywhere, and others are in",
        () ->
            holders.stream()
                .allMatch(it -> it.isOut() || (it.hasEveryTopic() && !isRevoked(it.id))));
  }

  /** As the port's threads reach the core. */
  static PublishService publisherOf(Program process) {
    return (drafts, askedAtNanos, answer) ->
        process.world.time.after(
            0, () -> process.input(() -> process.publish(drafts, askedAtNanos, answer)));
  }

  /** A notice that the leader cannot read takes its number, and gets no row. */
  private static PublishService withNoRows(PublishService publisher) {
    UnaryOperator<Draft> blanked =
        it ->
            Revocation.inNotice(it.data()).isPresent()
                ? new Draft(it.topic(), new byte[] {'0'}, null, OptionalLong.empty())
                : it;
    return (drafts, askedAtNanos, answer) ->
        publisher.publish(drafts.stream().map(blanked).toList(), askedAtNanos, answer);
  }

  Port portOf(Program process) {
    return ports.computeIfAbsent(process, this::open);
  }

  /** That process lets the token use that home's topics. */
  void served(Program process, TokenId id, Region home) {
    var asOfNanos = process.standing(home).asOfNanos();
    long knownNanos =
        asOfNanos.isPresent()
            ? process.host.toTrueNanos(asOfNanos.getAsLong())
            : world.time.nowNanos() - WRITE_NANOS;
    requireGood(
        id,
        home,
        knownNanos - SECONDS.toNanos(1),
        "a revoked token loses a home's topics within 1 s plus the lag");
  }

  /** A process lets the token publish to that home. */
  void letWrite(TokenId id, Region home) {
    requireGood(
        id, home, world.time.nowNanos() - WRITE_NANOS, "no lag lets a revoked token go on writing");
  }

  private void requireGood(TokenId id, Region home, long dueNanos, String promise) {
    if (!world.settings.steadyClocks()) return;
    for (Stored it : stored) {
      Judge.require(
          !(it.home.equals(home) && it.atNanos < dueNanos && holdsAgainst(it, id)), promise);
    }
    if (!hasLastingHome) return;
    for (Stored it : everywhere) {
      Judge.require(
          !(it.atNanos < dueNanos && voids(it.revocation, id)),
          "a revocation holds in a home that was added or restored");
    }
  }

  /** Says that every home lost every disk in that second. */
  public void forgetAll(long second) {
    forgottenSecond = second;
    stored.clear();
  }

  void refused(TokenId id) {
    Judge.require(
        (id.isUndated()
                ? world.levels.hasReached(FeatureLevel.RELEASE_0_8)
                : id.issuedAtSeconds() < forgottenSecond)
            || asked.stream().anyMatch(it -> voids(it, id)),
        "only a revoked token is refused as revoked");
    world.count("revoked tokens refused");
  }

  private Port open(Program process) {
    var revocations =
        new Revocations(
            process.topology(),
            process.host.region,
            process.topics(),
            process::standing,
            (drafts, askedAtNanos, answer) -> {
              if (refusesPages) answer.accept(List.of(Outcome.Refused.OVERLOADED));
              else publisherOf(process).publish(drafts, askedAtNanos, answer);
            },
            process.undatedTokens(),
            () -> world.time.nowNanos() / 1_000_000 + wallAheadMillis,
            recentBytes,
            meters,
            process::wake,
            process.nowNanos());
    process.addPortCore(
        nowNanos -> {
          if (!process.isReady()) revocations.noteUnready();
          revocations.work(nowNanos);
        });
    return new Port(revocations, new RequestPasses(revocations));
  }

  private boolean isRevoked(TokenId id) {
    return stored.stream().anyMatch(it -> holdsAgainst(it, id));
  }

  /** One whose home has since lost its history holds only through the other homes. */
  private boolean holdsAgainst(Stored it, TokenId id) {
    return voids(it.revocation, id) && it.epochs.equals(epochsOf(it.home));
  }

  private static boolean voids(Revocation revocation, TokenId id) {
    return revocation.key().equals(id.token())
        || (revocation.key().equals(id.user()) && id.issuedAtSeconds() < revocation.before());
  }

  private List<Epoch> epochsOf(Region home) {
    return world.topics.stream()
        .filter(topic -> topic.home().equals(home))
        .map(topic -> world.judge.newest(topic).last().epoch())
        .toList();
  }
}
