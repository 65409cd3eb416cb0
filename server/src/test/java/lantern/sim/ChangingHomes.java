package lantern.sim;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.cluster.Topology;
import lantern.base.identity.TokenId;
import lantern.base.revoked.Revocation;

/**
 * A world in which tokens are issued and revoked among cuts and crowded gateways. The second home
 * is restored from older backups, and the third is added. Then the first or the third is removed.
 */
final class ChangingHomes {
  private static final int STEPS = 24;

  private final World world;
  private final Revoker revoker;
  private final List<Region> homes;
  private final List<TokenId> revoked = new ArrayList<>();
  private final Map<Machine, Machine.Snapshot> backups = new LinkedHashMap<>();

  private ChangingHomes(World world) {
    this.world = world;
    this.revoker = new Revoker(world);
    this.homes = world.topology.regions();
  }

  static Map<String, Long> run(long seed) {
    var random = new SplittableRandom(seed);
    var settings =
        Settings.of(random.nextBoolean() ? 1 : 3, random.nextBoolean() ? 1 : 3, 1)
            .withLanes(1 << random.nextInt(4));
    try (var world = new World(settings, random.nextLong())) {
      Seeds.showProductLog(world);
      return Offboarding.reporting(seed, world, () -> new ChangingHomes(world).play());
    }
  }

  private void play() {
    revoker.hasLastingHome = true;
    if (world.random.nextBoolean()) revoker.stayAtLevelThree();
    revoker.recentBytes = world.random.nextBoolean() ? 200 : 1 << 20;
    world.orders.keepGiving();
    homes.subList(0, 2).forEach(world::addGateway);
    var earliest = world.hosts().stream().filter(it -> !it.region.equals(homes.get(2))).toList();
    var withoutThird = Offboarding.listing(world, homes.subList(0, 2));
    restart(earliest, withoutThird);
    world.runUntil(
        "two homes form", () -> earliest.stream().allMatch(it -> it.running().isReady()));
    world.runFor(Duration.ofSeconds(5)).author.start(MILLISECONDS.toNanos(500));
    world.in(1).forEach(it -> backups.put(it, it.snapshot()));
    steps(STEPS / 4);

    addThird();
    steps(STEPS / 4);
    restart(world.gateways, null);
    steps(STEPS / 4);

    remove(homes.get(world.random.nextBoolean() ? 0 : 2));
    steps(STEPS / 4);
    world.runUntil(
        "every token is served or out",
        () -> revoker.holders.stream().allMatch(it -> it.isOut() || it.hasEveryTopic()));
  }

  /** The older gateways do not get the file yet. */
  private void addThird() {
    var third = homes.get(2);
    boolean isWriteOnly = world.random.nextInt(3) == 0;
    if (isWriteOnly) world.restrict(new Residency(Map.of(), Set.of(third)));
    restart(world.machines, null);
    world.addGateway(third);
  }

  /** As the guide says, the oldest home goes only once the newest has copied its revocations. */
  private void remove(Region home) {
    if (home.equals(homes.getFirst())) world.runFor(Duration.ofSeconds(45));
    var left = homes.stream().filter(it -> !it.equals(home)).toList();
    world.hosts().stream().filter(it -> it.region.equals(home)).forEach(ChangingHomes::stop);
    restart(
        world.hosts().stream().filter(it -> left.contains(it.region)).toList(),
        Offboarding.listing(world, left));
  }

  private void steps(int count) {
    for (int i = 0; i < count; i++) {
      issueAndPerhapsRevoke();
      var gateway = world.any(world.gateways);
      switch (world.random.nextInt(5)) {
        case 0 -> forAWhile(revoker.crowd(gateway, world.any(homes)));
        case 1 -> forAWhile(cutOff(world.any(homes)));
        case 2 -> restoreSecond();
        case 3 -> {
          if (gateway.running() != null) gateway.kill(false).start();
        }
        default -> {}
      }
      world.runFor(Duration.ofMillis(world.random.nextInt(4000)));
      // A token that nobody has shown since its revocation needs a lookup.
      if (!revoked.isEmpty() && world.random.nextBoolean())
        revoker.hold(revoked.removeFirst(), world.hosts());
    }
  }

  private void issueAndPerhapsRevoke() {
    long second = NANOSECONDS.toSeconds(world.time.nowNanos());
    String name = "u" + second;
    var token = Offboarding.token(name, name, world.random.nextInt(5) == 0 ? 0 : second);
    boolean isRevoked = world.random.nextInt(4) > 0;
    if (isRevoked && world.random.nextInt(4) > 0) revoked.add(token);
    else revoker.hold(token, world.hosts());
    world.runFor(Duration.ofSeconds(1));
    if (!isRevoked) return;
    var revocation =
        world.random.nextBoolean() ? Revocation.ofToken(name) : Revocation.ofUser(name, second + 1);
    revoker.revoke(world.any(world.hosts()), revocation, homes);
    world.runFor(Duration.ofSeconds(1));
  }

  private void restoreSecond() {
    if (world.random.nextBoolean()) forAWhile(cutOff(homes.get(1)));
    world.judge.excuseLoss(homes.get(1));
    backups.forEach(Machine::restore);
    world.runFor(Duration.ofMillis(world.random.nextInt(5000)));
    backups.keySet().forEach(Machine::start);
    world.runFor(Duration.ofSeconds(5));
  }

  private Runnable cutOff(Region region) {
    var others = world.machines.stream().filter(it -> !it.region.equals(region)).toList();
    return world.cut(world.in(region), others);
  }

  private void forAWhile(Runnable end) {
    world.time.after(world.random.nextLong(SECONDS.toNanos(30)), end);
  }

  /** With no file, they get the one that lists every home. */
  private static void restart(List<? extends Host> hosts, Topology file) {
    for (var host : hosts) {
      if (host instanceof Machine machine) {
        machine.kill().ownFile = file;
        machine.start();
      } else if (host instanceof GatewayHost gateway) {
        gateway.kill(false).ownFile = file;
        gateway.start();
      }
    }
  }

  private static void stop(Host host) {
    if (host instanceof Machine machine) machine.kill();
    else if (host instanceof GatewayHost gateway) gateway.kill(false);
  }
}
