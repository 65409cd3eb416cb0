package lantern.sim.slices;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.topic.Cursor;
import lantern.base.topic.Topic;
import lantern.edge.delivery.Frame;
import lantern.edge.delivery.Start;
import lantern.sim.Auditor;
import lantern.sim.Host;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Viewer;
import lantern.sim.Visitor;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A home, and a region of four columns of two, whose replicas and gateways take slices. */
class SlicesTest {
  private static final Start LATEST = new Start.Latest();

  @AutoClose
  private final World world =
      World.running(
          Settings.of(1, 8).withLanes(4).withRetention(ofSeconds(8), ofMinutes(30)).inColumns(), 1);

  private final Machine home = world.in(0).getFirst();
  private final List<Machine> region = world.in(1);
  private final Machine replica = keepers(0).getFirst();

  /** One of each column. */
  private final List<Topic> topics =
      world.topology.lanes(home.region).stream().map(it -> world.topicsOf(it).getFirst()).toList();

  @Test
  void everyReplicaServesLiveEventsAndReplaysOfLanesThatItDoesNotKeep() {
    var live = region.stream().map(one -> world.view(topics, List.of(one))).toList();
    for (int i = 0; i < 5; i++) topics.forEach(topic -> world.publish(home, topic));
    world.runUntil("all are live", () -> live.stream().allMatch(Viewer::hasEverything));

    Auditor.readEverything(world);
    assertEquals(0, replica.process.lane(new LaneId(home.region, 1)).log().committedThrough());
  }

  @Test
  void anIdleTopicsHeadComesFromAKeeper() {
    var head = publish(topics.get(1));
    world.runFor(ofSeconds(60));

    var answer = new Visitor(replica).ask(topics.get(1), LATEST).awaitAnswer();
    assertEquals(new Visitor.Answer("SUBSCRIBED", head), answer);
  }

  @Test
  void aDeadKeeperCostsItsConsumersLittle() {
    losesItsKeeper(replica, Machine::cutPower);
  }

  @Test
  void soDoesAFrozenOne() {
    losesItsKeeper(replica, keeper -> keeper.process.pause());
  }

  @Test
  void soDoesOneThatIsFreshButSlowToSend() {
    losesItsKeeper(
        replica, keeper -> world.wires.path(keeper, replica).extraNanos = ofSeconds(2).toNanos());
  }

  @Test
  void soDoesOneThatAppliesLateThoughTheConsumersPortIsBusy() {
    replica.process.topics().tap(_ -> {}).setBusy(true);
    losesItsKeeper(replica, keeper -> keeper.slowThreads(ofSeconds(5).toNanos()));
  }

  @Test
  void aReplicaThatHearsEveryoneLateStaysWithItsKeepers() {
    world.runFor(ofSeconds(20));
    var used = List.of(sourceOf(replica, 1), sourceOf(replica, 2), sourceOf(replica, 3));

    for (int millis = 10; millis <= 600; millis += 10) {
      for (var other : region)
        world.wires.path(other, replica).extraNanos = ofMillis(millis).toNanos();
      world.runFor(ofMillis(100));
    }

    for (int step = 0; step < 100; step++) {
      world.runFor(ofMillis(100));
      assertEquals(used, List.of(sourceOf(replica, 1), sourceOf(replica, 2), sourceOf(replica, 3)));
    }
  }

  @Test
  void aGatewayHasASourceForEachColumnAndLosesOnlyOne() {
    var gateway = world.addGateway(replica.region);
    world.settle();
    for (int column = 0; column < 4; column++) {
      assertTrue(keepers(column).contains(sourceOf(gateway, column)));
    }
    losesItsKeeper(gateway, Machine::cutPower);
  }

  @Test
  void aLostColumnMarksItsOwnLanesAndResetsNobodyThoughItReturnsEmpty() {
    var gateway = world.addGateway(replica.region);
    List<Host> hosts = List.of(replica, gateway);
    var viewers = hosts.stream().map(host -> world.view(topics, List.of(host))).toList();
    world.settle();
    var lost = keepers(1);
    lost.forEach(Machine::kill);
    var missed = publish(topics.get(1));
    world.runFor(ofSeconds(30));
    var served = publish(topics.get(2));
    world.runFor(ofSeconds(1));

    for (var host : hosts) {
      assertTrue(host.running().isReady());
      assertInstanceOf(Outcome.Stored.class, world.publish(host, world.topics.getLast()));
      assertEquals("NOT_READY", new Visitor(host).ask(topics.get(1), LATEST).awaitAnswer().kind());
      assertEquals(served, new Visitor(host).ask(topics.get(2), LATEST).awaitAnswer().head());
    }
    for (var viewer : viewers) {
      var status = viewer.statuses.get(home.region);
      assertEquals(Frame.State.LAGGING, status.state());
      assertTrue(status.lagMillis().orElseThrow() > 25_000);
      assertEquals(served.seq(), viewer.seq(topics.get(2)));
    }
    lost.forEach(keeper -> keeper.wipe().start());
    for (var viewer : viewers) {
      world.runUntil("it catches up", () -> viewer.seq(topics.get(1)) == missed.seq());
      assertEquals(1, viewer.connections);
    }
    assertEquals(List.of(), viewers.stream().flatMap(it -> it.resets.stream()).toList());
  }

  @Test
  void aReplicaStartsThoughAColumnIsLost() {
    keepers(1).forEach(Machine::kill);
    replica.kill().start();
    world.runUntil("it is ready", replica.process::isReady);

    assertEquals(
        "SUBSCRIBED", new Visitor(replica).ask(topics.get(2), LATEST).awaitAnswer().kind());
    assertEquals("NOT_READY", new Visitor(replica).ask(topics.get(1), LATEST).awaitAnswer().kind());
  }

  @Test
  void aReplicaThatIsReadyAfterARestartOfAllTurnsNobodyAway() {
    region.forEach(Machine::kill);
    region.forEach(Machine::start);
    world.runUntil("it is ready", replica.process::isReady);

    for (var topic : topics) {
      assertEquals("SUBSCRIBED", new Visitor(replica).ask(topic, LATEST).awaitAnswer().kind());
    }
  }

  @Test
  void aKeeperServesSlicesThoughItCannotBecomeReady() {
    var viewer = world.view(topics.subList(1, 2), List.of(replica));
    world.settle();
    var keeper = keepers(1).getFirst();
    var staying = List.of(replica, keepers(1).getLast());
    region.stream().filter(one -> !staying.contains(one)).forEach(Machine::kill);
    keeper.wipe().start();
    world.runFor(ofSeconds(10));
    world.cut(List.of(replica), List.of(keepers(1).getLast()));
    var head = publish(topics.get(1));

    world.runUntil("the viewer has it", () -> viewer.seq(topics.get(1)) == head.seq());
    assertEquals(keeper, sourceOf(replica, 1));
    assertFalse(keeper.process.isReady());
  }

  @Test
  void consumersSpreadOverAColumnAgainAfterARestart() {
    var restarted = keepers(1).getFirst().kill();
    world.runFor(ofSeconds(5));
    restarted.start();
    var consumers = region.stream().filter(one -> !keepers(1).contains(one)).toList();

    LongSupplier served =
        () -> consumers.stream().filter(one -> restarted.equals(sourceOf(one, 1))).count();

    world.runUntil("it has its share, or one less", () -> served.getAsLong() >= 2);
    for (int second = 0; second < 30; second++) {
      world.runFor(ofSeconds(1));
      assertTrue(served.getAsLong() == 2 || served.getAsLong() == 3, "" + served.getAsLong());
    }
  }

  @Test
  void butDoNotGoBackToAKeeperThatOthersHaveJustLeft() {
    var consumers = region.stream().filter(one -> !keepers(1).contains(one)).toList();
    world.runFor(ofSeconds(20));
    var slow = sourceOf(replica, 1);
    slow.process.pause();
    world.runFor(ofMillis(800));
    slow.process.resume();
    world.runFor(ofSeconds(40));

    // Evening out stops when the keepers are two apart, so those that it counts may let one in.
    assertTrue(consumers.stream().filter(one -> slow.equals(sourceOf(one, 1))).count() <= 1);
  }

  private void losesItsKeeper(Host consumer, Consumer<Machine> fault) {
    var viewer = world.view(topics, List.of(consumer));
    world.settle().runFor(ofSeconds(20));
    var used = sourceOf(consumer, 1);
    var another = sourceOf(consumer, 2);
    fault.accept(used);

    var waited = world.runUntil("it moves", () -> !used.equals(sourceOf(consumer, 1)));
    assertTrue(waited.toMillis() <= 500, "it moved after " + waited);
    assertEquals(another, sourceOf(consumer, 2));
    publish(topics.get(1));
    world.runUntil("the viewer has it", viewer::hasEverything);
    assertEquals(1, viewer.connections);
    assertEquals(List.of(), viewer.resets);
  }

  private Cursor publish(Topic topic) {
    return ((Outcome.Stored) world.publish(home, topic)).cursor();
  }

  private List<Machine> keepers(int column) {
    return region.stream()
        .filter(one -> world.topology.presumedColumn(one.id).number() == column)
        .toList();
  }

  /** Null while it has none. */
  private Machine sourceOf(Host consumer, int column) {
    return consumer.running().upstream().report(consumer.nowNanos()).sources().stream()
        .filter(source -> source.column().number() == column)
        .flatMap(source -> source.replica().stream())
        .map(world::machine)
        .findAny()
        .orElse(null);
  }
}
