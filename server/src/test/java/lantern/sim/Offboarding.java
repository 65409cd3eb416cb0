package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import lantern.base.cluster.Region;
import lantern.base.cluster.Topology;
import lantern.base.identity.RevocationKey;
import lantern.base.identity.RevocationKey.Claim;
import lantern.base.identity.TokenId;
import lantern.base.revoked.Revocation;
import lantern.storage.index.IndexLimits;

/**
 * Worlds with random faults, gateways and often columns, in which tokens are issued and revoked.
 */
public final class Offboarding {
  private static final int USERS = 12;
  private static final int STEPS = 30;

  /** All but three tokens are dated after any second in which a home can form. */
  private static final long AFTER_EPOCHS = 1_000_000_000;

  private Offboarding() {}

  /** It plays a world of {@link ChangingHomes} too. */
  public static Map<String, Long> run(long seed) {
    var counts = inRandomWorld(seed, Offboarding::play);
    ChangingHomes.run(seed).forEach((what, count) -> counts.merge(what, count, Long::sum));
    return counts;
  }

  /** A config file that has only those of the world's homes. */
  public static Topology listing(World world, List<Region> homes) {
    var regions = world.topology.byRegion();
    regions.keySet().retainAll(homes);
    return new Topology(regions, world.topology.laneCounts(), world.topology.layout());
  }

  /** Either name may be null. */
  public static TokenId token(String sub, String jti, long issuedAt) {
    return new TokenId(
        sub == null ? null : RevocationKey.of(Claim.SUB, sub),
        jti == null ? null : RevocationKey.of(Claim.JTI, jti),
        issuedAt);
  }

  static Map<String, Long> inRandomWorld(long seed, Consumer<World> play) {
    var random = new SplittableRandom(seed);
    var settings = seed % 2 == 0 ? Settings.drawInColumns(random) : Settings.draw(random);
    try (var world = new World(settings, random.nextLong())) {
      int tapBytes = random.nextBoolean() ? 1 : 1 << 20;
      world.indexLimits =
          new IndexLimits(1 << 20, world.any(List.of(300, 1 << 20)), 4096, tapBytes, 1);
      Seeds.showProductLog(world);
      return reporting(
          seed,
          world,
          () -> {
            world.machines.forEach(Machine::start);
            for (int i = 0; i < 2; i++) world.addGateway(world.any(world.topology.regions()));
            world.view(world.topics, world.hosts());
            world.author.start(MILLISECONDS.toNanos(200));
            Indexers.start(world, seed);
            play.accept(world);
          });
    }
  }

  /** A failure says how to play it again. */
  static Map<String, Long> reporting(long seed, World world, Runnable play) {
    try {
      play.run();
      return world.counts;
    } catch (RuntimeException | AssertionError e) {
      long millis = world.time.nowNanos() / 1_000_000;
      throw new AssertionError(
          "seed %d at %d ms: %s; %s".formatted(seed, millis, e.getMessage(), world.settings), e);
    }
  }

  private static void play(World world) {
    var revoker = new Revoker(world);
    revoker.recentBytes = world.random.nextBoolean() ? 200 : 1 << 20;
    revoker.forgottenSecond = 2;
    boolean isUpgraded = world.random.nextBoolean();
    if (isUpgraded) revoker.stayAtLevelThree();
    for (int user = 0; user < 3; user++) revoker.hold(token("u" + user, null, 1), world.hosts());
    var nemesis = new Nemesis(world);
    var storms = new Storms(world);
    for (int step = 1; step <= STEPS; step++) {
      var random = world.random;
      String jti = random.nextBoolean() ? "t" + step : null;
      long issuedAt = random.nextInt(4) == 0 ? random.nextInt(step) : step;
      revoker.hold(
          token("u" + random.nextInt(USERS), jti, issuedAt == 0 ? 0 : AFTER_EPOCHS + issuedAt),
          world.hosts());
      world.runFor(Duration.ofMillis(random.nextInt(2500)));
      world.any(revoker.holders).disconnect();
      for (int i = random.nextInt(-2, 3); i > 0; i--) {
        var revocation =
            random.nextInt(3) == 0
                ? Revocation.ofToken("t" + random.nextInt(step + 3))
                : Revocation.ofUser(
                    "u" + random.nextInt(USERS), AFTER_EPOCHS + 1 + random.nextInt(step + 1));
        revoker.revoke(world.any(world.hosts()), revocation, world.topology.regions());
      }
    }
    nemesis.heal();
    world.author.stop();
    nemesis.outlastOneFault();
    storms.finish();
    world.settle();
    revoker.requireSettled();
    if (isUpgraded) {
      revoker.upgrade(Duration.ofSeconds(5));
      revoker.finishUpgrade();
    }
    world.runUntil(
        "every undated token is out",
        () -> revoker.holders.stream().allMatch(it -> it.isOut() || !it.id.isUndated()));
    revoker.requireSettled();
  }
}
