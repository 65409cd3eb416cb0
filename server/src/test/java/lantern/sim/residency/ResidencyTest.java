package lantern.sim.residency;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Region;
import lantern.base.cluster.Residency;
import lantern.base.revoked.Revocation;
import lantern.base.topic.Topic;
import lantern.sim.Auditor;
import lantern.sim.ConfigFiles;
import lantern.sim.Gathering;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Offboarding;
import lantern.sim.ResidencyJudge;
import lantern.sim.Revoker;
import lantern.sim.Settings;
import lantern.sim.TokenHolder;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Lisbon's events may go to Virginia, and not to Oregon. The judge reads every link throughout. */
class ResidencyTest {
  private static final Region HOME = new Region("lisbon");
  private static final Region LISTED = new Region("virginia");
  private static final Region UNLISTED = new Region("oregon");
  private static final Residency NARROW = new Residency(Map.of(HOME, Set.of(LISTED)), Set.of());
  private static final Residency AND_WRITE_ONLY = new Residency(NARROW.lists(), Set.of(HOME));
  private static final Settings SMALL = Settings.of(1, 1, 1);

  @AutoClose private World world;
  private ResidencyJudge judge;
  private Topic topic;

  @Test
  void anUnlistedRegionIsNoWayRoundACut() {
    plan(Settings.of(3, 2, 2).inColumns()).restrict(AND_WRITE_ONLY);
    world.topology.regions().forEach(world::addGateway);
    world.view(List.of(topic), world.in(LISTED));
    assertACutCutsOff();
    Auditor.readEverything(world.settle());
    judge.requireCleanDisks();
  }

  @Test
  void norIfItsOwnFileIsStale() {
    plan(SMALL);
    narrowExceptIn(UNLISTED);
    assertACutCutsOff();
  }

  @Test
  void norIfEveryOtherFileIs() {
    plan(SMALL);
    narrowExceptIn(HOME, LISTED);
    assertACutCutsOff();
  }

  @Test
  void aListedRegionIs() {
    var lists = Map.of(HOME, Set.of(LISTED, new Region("mumbai")));
    plan(Settings.of(1, 1, 1, 1)).restrict(new Residency(lists, Set.of(HOME))).settle();
    world.cut(world.in(HOME), world.in(LISTED));
    world.runFor(ofSeconds(5));
    assertInstanceOf(Outcome.Stored.class, world.publish(in(LISTED), topic));
    world.view(List.of(topic), world.in(LISTED));
    world.settle();
  }

  @Test
  void theHomeRefusesAPublishFromAnUnlistedRegion() {
    plan(SMALL);
    narrowExceptIn(UNLISTED);
    awaitWell();
    store(in(LISTED));
    world.runFor(ofSeconds(5));
    assertEquals(Outcome.Refused.HOME_UNREACHABLE, world.publish(in(UNLISTED), topic));
  }

  @Test
  void theHomeRefusesAPublishThroughAnUnlistedRegion() {
    plan(SMALL);
    narrowExceptIn(LISTED, UNLISTED);
    awaitWell();
    store(in(LISTED));
    var heal = world.cut(world.in(HOME), world.in(LISTED));
    world.runFor(ofSeconds(5));
    assertEquals(Outcome.Refused.HOME_UNREACHABLE, world.publish(in(LISTED), topic));
    heal.run();
    store(in(LISTED));
  }

  @Test
  void aRegionThatMissedTheOrderSaysThatItIsCutOff() {
    plan(SMALL).settle();
    store(in(HOME));
    world.runFor(ofSeconds(5)).machines.forEach(Machine::kill);
    long killedAtNanos = in(UNLISTED).nowNanos();
    narrowExceptIn(UNLISTED);
    awaitWell();
    store(in(HOME));
    world.runFor(ofSeconds(10));
    var standing = in(UNLISTED).process.standing(HOME);
    assertTrue(standing.cutOff());
    assertTrue(standing.asOfNanos().orElseThrow() <= killedAtNanos);
  }

  @Test
  void aGatewayKnowsAHomeThatItDoesNotKeepUntilItsRemovalIsOrdered() {
    var files = new ConfigFiles(plan(SMALL));
    var whole = files.listing(world.machines, ofMinutes(10)).with(NARROW);
    var others = world.machines.stream().filter(it -> !it.equals(in(HOME))).toList();
    var less = files.listing(others, ofMinutes(10));
    var gateway = world.addGateway(UNLISTED).kill(false);
    world.hosts().forEach(host -> files.start(host, whole));
    world.runUntil("it is ready", () -> gateway.running().isReady());
    world.hosts().forEach(host -> files.give(host, () -> less));
    world.runFor(ofSeconds(10));
    assertTrue(files.inForce(in(UNLISTED)).config().topology().has(HOME), "the replica knows it");
    assertTrue(files.inForce(gateway).config().topology().has(HOME), "the gateway knows it");
    in(HOME).kill();
    files.apply(less);
    world.runUntil("the gateway follows", () -> files.inForce(gateway).config().equals(less));
  }

  @Test
  void aRegionThatMissedTheOrderIsSentNoRepair() {
    plan(SMALL).settle();
    for (int i = 0; i < 20; i++) store(in(HOME));
    world.runFor(ofSeconds(5)).machines.forEach(Machine::kill);
    narrowExceptIn(UNLISTED);
    world.machines.forEach(Machine::start);
    var stale = world.runFor(ofSeconds(8)).in(UNLISTED).getFirst();
    stale.wasHarmed = true;
    judge.filesOf(HOME, stale).forEach(it -> stale.disk.volume.replace(it, new byte[0]));
    var log = stale.process.lane(topic.lane(world.topology)).log();
    world.runUntil(
        "it finds the damage",
        () -> {
          log.read(1, 1 << 20);
          return log.damagedPosition().isPresent();
        });
    world.runFor(ofSeconds(15));
    assertTrue(log.damagedPosition().isPresent());
  }

  @Test
  void eventsAreHeldForListedRegionsAlone() {
    plan(Settings.of(3, 1, 1).withRetention(ofSeconds(3), ofMinutes(30)));
    world.restrict(AND_WRITE_ONLY).settle();
    world.isolate(world.in(UNLISTED));
    var heal = world.isolate(world.in(LISTED));
    store(in(HOME));
    long seq = world.judge.head(topic);
    assertFalse(world.runFor(ofSeconds(15)).judge.hasExpired(topic, seq));
    heal.run();
    assertTrue(
        world.time.run(ofSeconds(40).toNanos(), () -> world.judge.hasExpired(topic, seq)),
        "it expires");
  }

  @Test
  void aNarrowerListWaitsForAnOrderAndSoDoesAWiderOne() {
    var files = new ConfigFiles(plan(Settings.of(1, 1, 2)));
    var open = files.listing(world.machines, ofMinutes(10));
    var narrow = open.with(NARROW);
    var gateway = world.addGateway(UNLISTED).kill(false);
    world.hosts().forEach(host -> files.start(host, open));
    var viewer = world.view(List.of(topic), List.of(gateway));
    world.settle();
    world.runUntil(
        "a value is kept",
        () ->
            world.publish(gateway, List.of(world.author.kept(topic))).getFirst()
                instanceof Outcome.Stored);
    world.hosts().forEach(host -> files.give(host, () -> narrow));
    files.start(world.runFor(ofSeconds(6)).in(UNLISTED).getFirst().kill(), narrow);
    assertTrue(world.hosts().stream().allMatch(it -> it.running().keeps(HOME)));
    world.settle();
    assertFalse(judge.filesOf(HOME, in(UNLISTED)).isEmpty());

    files.apply(narrow);
    world.runUntil("the gateway follows its replica", () -> !gateway.running().keeps(HOME));
    world.runFor(ofSeconds(8));
    store(in(HOME));
    judge.requireCleanDisks();
    assertEquals(List.of(), judge.filesOf(HOME, in(UNLISTED)));

    world.hosts().forEach(host -> files.give(host, () -> open));
    world.runFor(ofSeconds(10));
    assertFalse(gateway.running().keeps(HOME) || in(UNLISTED).running().keeps(HOME));
    files.apply(open);
    world.runUntil(
        "all take it up", () -> world.hosts().stream().allMatch(it -> it.running().keeps(HOME)));
    Auditor.readEverything(world.settle());
    assertEquals(List.of(), viewer.resets);
  }

  @Test
  void aCrashAfterTheOrderLeavesNoFileOfTheHome() {
    plan(SMALL).settle().author.keeps = true;
    world.author.start(MILLISECONDS.toNanos(100));
    var volume = in(UNLISTED).disk.volume;
    world.time.run(
        ofMinutes(5).toNanos(), () -> volume.births().containsKey("index/lisbon.0/newer.heads"));
    assertTrue(judge.filesOf(HOME, in(UNLISTED)).stream().anyMatch(it -> it.startsWith("index/")));
    world.machines.forEach(Machine::kill);
    world.restrict(NARROW).settle();
    assertTrue(
        world.time.run(
            ofSeconds(40).toNanos(),
            () -> volume.paths().stream().noneMatch(it -> it.contains("/lisbon."))),
        "they are deleted");
  }

  @Test
  void everyRegionRevokesInEveryHome() {
    var revoker = new Revoker(plan(SMALL).restrict(AND_WRITE_ONLY).settle());
    for (var via : world.machines) {
      var token = Offboarding.token(via.id.name(), null, 100);
      var holders = world.machines.stream().map(it -> revoker.hold(token, List.of(it))).toList();
      revoker.requireSettled();
      assertTrue(holders.stream().noneMatch(TokenHolder::isOut));
      revoker.insist(via, Revocation.ofUser(via.id.name(), 200), world.topology.regions());
      world.runUntil("it is out", () -> holders.stream().allMatch(TokenHolder::isOut));
    }
  }

  /** Under publishes and presence notes, from before the cut until after it. */
  private void assertACutCutsOff() {
    awaitWell();
    store(in(LISTED));
    var guest = new Gathering(world).join(topic, world.in(LISTED));
    world.runUntil("it has joined", () -> guest.count == 1);
    world.author.start(MILLISECONDS.toNanos(30));
    var heal = world.cut(world.in(HOME), world.in(LISTED));
    guest.changeState();
    world.runFor(ofSeconds(10));
    assertEquals(Outcome.Refused.HOME_UNREACHABLE, world.publish(in(LISTED), topic));
    assertTrue(in(LISTED).process.standing(HOME).cutOff());
    heal.run();
    world.author.stop();
    store(in(LISTED));
  }

  private World plan(Settings settings) {
    world = new World(settings, 1);
    judge = new ResidencyJudge(world);
    topic = world.topics.getFirst();
    return world;
  }

  private void narrowExceptIn(Region... stale) {
    for (var region : stale) world.in(region).forEach(it -> it.ownFile = world.topology);
    world.restrict(NARROW);
  }

  private void awaitWell() {
    world.machines.forEach(Machine::start);
    world.runUntil("all are ready", () -> world.machines.stream().allMatch(world::isWell));
  }

  private void store(Host via) {
    world.runUntil("it is stored", () -> world.publish(via, topic) instanceof Outcome.Stored);
  }

  private Machine in(Region region) {
    return world.in(region).getFirst();
  }
}
