package lantern.sim.slices;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import lantern.KnownBug;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.Layout;
import lantern.base.cluster.Topology;
import lantern.base.topic.Topic;
import lantern.replication.consensus.Retention;
import lantern.sim.GatewayHost;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.Viewer;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A gateway uses the replicas that can serve it, and its viewers lose nothing while none can. */
class GatewaySourcesTest {
  private static final Duration RETENTION = ofSeconds(5);
  private static final Layout TWO_COLUMNS =
      new Layout(2, Integer.MAX_VALUE, 1, Integer.MAX_VALUE, 1);

  @AutoClose private World world;
  private List<Machine> region;
  private GatewayHost gateway;

  /** The gateway is in the last region. */
  private void begin(Layout layout, Integer... replicas) {
    var retention = new Retention.Policy(RETENTION, ofMinutes(30));
    var settings = new Settings(List.of(replicas), 2, retention, true, true, false, layout);
    world = World.running(settings, 1);
    region = world.in(replicas.length - 1);
    gateway = world.addGateway(region.getFirst().region);
    world.settle().runFor(ofSeconds(3));
  }

  @Test
  @KnownBug("slow-handshakes-starve-a-gateway")
  void aNewGatewayGetsASourceThoughEachHandshakeIsSlow() {
    begin(Layout.DEFAULT, 1);
    gateway.kill(false);
    world.wires.path(gateway, region.getFirst()).delayNanos = ofMillis(800).toNanos();

    gateway.start();

    world.runUntil("it has a source", () -> gateway.report().replica().isPresent());
  }

  @Test
  void keepersThatCannotJoinTheirOwnHomeYetAreUsed() {
    begin(TWO_COLUMNS, 1, 4);
    var topic = world.topics.getFirst();
    var viewer = watch(topic);
    var keepers = keepersOf(topic);
    world.judge.excuseLoss(gateway.region);
    keepers.forEach(Machine::wipe);
    var early = keepers.getFirst().start();
    long seq = publish(topic);

    world.runUntil("the viewer has the event", () -> viewer.seq(topic) == seq);

    assertFalse(early.process.isReady());
    assertEquals(List.of(), viewer.resets);
  }

  /** Lanes of the same number are taken together, whichever homes they are of. */
  @Test
  void aQuietLaneIsHeldWhileABusyOneIsRefilled() {
    assertNoResetInARefill(
        keepers -> {
          keepers.forEach(Machine::start);
          for (var keeper : keepers) {
            world.runFor(ofSeconds(4));
            keeper.kill().start();
          }
        });
  }

  @Test
  void alsoIfItsKeepersStartEmptyWhileTheHomeIsOutOfReach() {
    assertNoResetInARefill(
        keepers -> {
          Runnable mend = world.isolate(region);
          keepers.forEach(Machine::start);
          world.runFor(ofSeconds(6));
          mend.run();
          world.runFor(ofSeconds(4));
        });
  }

  @Test
  void andWhileItsKeepersWaitForARepairOfAnotherLane() {
    begin(TWO_COLUMNS, 1, 1, 4);
    var damaged = world.topics.getFirst();
    var quiet = world.topicsOf(world.topology.lanes(world.in(1).getFirst().region).getFirst());
    var viewer = watch(quiet.getFirst());
    var keepers = keepersOf(damaged);
    keepers.forEach(Machine::kill);
    var mends = world.machines.stream().map(it -> spoilOldestSegment(it, "lisbon.0")).toList();
    for (var volume : keepers.stream().map(it -> it.disk.volume).toList()) {
      volume.paths().stream().filter(it -> it.startsWith("index/lisbon")).forEach(volume::unlink);
    }
    keepers.forEach(Machine::start);
    long seq = publish(quiet.getFirst());

    world.runFor(ofSeconds(12));

    assertEquals(seq - 1, viewer.seq(quiet.getFirst()));
    assertFalse(world.judge.newest(quiet.getFirst()).hasExpired(quiet.getFirst(), seq));
    mends.forEach(Runnable::run);
    world.settle();
    assertEquals(List.of(), viewer.resets);
  }

  /** Returns what mends it. */
  private static Runnable spoilOldestSegment(Machine machine, String lane) {
    var volume = machine.disk.volume;
    String pattern = "lanes/" + Pattern.quote(lane) + "\\.\\d+\\.1\\.log";
    var file = volume.paths().stream().filter(it -> it.matches(pattern)).findAny().orElse(null);
    if (file == null) return () -> {};
    byte[] sound = volume.bytesOf(file).clone();
    machine.wasHarmed = true;
    volume.replace(file, new byte[sound.length]);
    return () -> volume.replace(file, sound);
  }

  private void assertNoResetInARefill(Consumer<List<Machine>> startKeepers) {
    begin(TWO_COLUMNS, 1, 1, 5);
    var busy = world.topics.getFirst();
    var quiet = world.topicsOf(world.topology.lanes(world.in(1).getFirst().region).getFirst());
    var viewer = watch(quiet.getFirst());
    var keepers = keepersOf(busy);
    world.judge.excuseLoss(gateway.region);
    world.runFor(ofSeconds(40));
    keepers.forEach(Machine::wipe);
    for (int i = 0; i < 400; i++) {
      byte[] noise = new byte[20_000];
      world.random.nextBytes(noise);
      world.publish(
          world.machines.getFirst(), List.of(new Draft(busy, noise, null, OptionalLong.empty())));
    }
    Runnable lift = SharedCap.cap(world, world.in(0), region, 50_000);
    Runnable liftDetour = SharedCap.cap(world, world.in(1), region, 50_000);
    startKeepers.accept(keepers);
    publish(quiet.getFirst());

    world.runFor(ofSeconds(45));
    lift.run();
    liftDetour.run();
    world.settle();

    assertEquals(List.of(), viewer.resets);
  }

  @Test
  void soIsEveryLaneWhileNoReplicaOfASmallRegionIsReady() {
    begin(Settings.of(1).layout(), 1, 3);
    var topic = world.topics.getFirst();
    var viewer = watch(topic);
    world.judge.excuseLoss(gateway.region);
    region.forEach(Machine::wipe);
    region.subList(0, 2).forEach(Machine::start);
    publish(topic);

    world.runFor(ofSeconds(60)).settle();

    assertEquals(List.of(), viewer.resets);
  }

  @Test
  void aHomeThatNobodyHearsDoesNotKeepItOnACutOffReplica() {
    begin(Settings.of(1).layout(), 1, 3);
    var own = world.topics.getLast();
    world.machines.getFirst().kill();
    var cutOff = region.getFirst();
    world.isolate(List.of(cutOff));
    var majority = region.subList(1, 3);
    majority.forEach(Machine::kill);
    assertEquals(cutOff, world.runFor(ofSeconds(5)).gateways.getFirst().upstream());

    majority.forEach(Machine::start);
    world.runFor(ofSeconds(12));

    assertNotEquals(cutOff, gateway.upstream());
    assertInstanceOf(Outcome.Stored.class, world.publish(gateway, own));
  }

  @Test
  void oneWhoseFileListsNoOtherRegionUsesReplicasThatAreInColumns() {
    begin(TWO_COLUMNS, 1, 4);
    var whole = world.topology;
    var alone = new LinkedHashMap<>(Map.of(gateway.region, whole.replicas(gateway.region)));
    gateway.kill(false);
    world.watchers.clear();
    world.topology = new Topology(alone, whole.lanesPerHome(), TWO_COLUMNS);
    gateway.start();
    world.topology = whole;

    assertTrue(world.runFor(ofSeconds(3)).gateways.getFirst().running().isReady());
    assertInstanceOf(Outcome.Stored.class, world.publish(gateway, world.topics.getLast()));
  }

  private Viewer watch(Topic topic) {
    var viewer = world.view(List.of(topic), List.of(gateway));
    world.settle();
    viewer.resets.clear(); // The first events have expired.
    return viewer;
  }

  private List<Machine> keepersOf(Topic topic) {
    var lane = topic.lane(world.topology);
    return region.stream().filter(it -> it.process.lane(lane).isKept()).toList();
  }

  private long publish(Topic topic) {
    var outcome = world.publish(world.in(topic.home()).getFirst(), topic);
    return assertInstanceOf(Outcome.Stored.class, outcome).cursor().seq();
  }
}
