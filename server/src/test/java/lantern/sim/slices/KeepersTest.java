package lantern.sim.slices;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Layout;
import lantern.base.log.Lane;
import lantern.base.topic.Epoch;
import lantern.node.replica.ColumnReport;
import lantern.node.replica.Controls.Change;
import lantern.sim.Auditor;
import lantern.sim.Instance;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Watcher;
import lantern.sim.World;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** How a region comes to stand in columns, and what it refuses so that each keeps its lanes. */
class KeepersTest {
  /** Two columns of four, in a region of eight. */
  private static final Layout COLUMNS = new Layout(8, 32, 3, 8, 2);

  private World world;
  private List<Machine> region;

  @AfterEach
  void close() {
    world.close();
  }

  @Test
  void aRollingRestartDeletesTheOtherColumnsLanesAndResetsNobody() {
    beginWithEveryLaneEverywhere();
    region.forEach(machine -> world.view(world.topics, List.of(machine)));
    world.author.start(MILLISECONDS.toNanos(100));

    restartInColumns(region.subList(0, 7));
    world.runFor(ofSeconds(30));
    assertTrue(region.stream().allMatch(this::holdsBothLanes), "one still knows of no columns");
    restartInColumns(region.subList(7, 8));
    world.runFor(ofSeconds(30)).author.stop();

    Auditor.readEverything(world.settle());
    assertTrue(world.viewers.stream().allMatch(viewer -> viewer.resets.isEmpty()));
    for (var machine : region) {
      String unkept = "lisbon." + (1 - report(machine).column().number());
      assertEquals(List.of(), files(machine).stream().filter(it -> it.contains(unkept)).toList());
      assertEquals(List.of(4, 4), report(machine).wholeKeepers());
      machine.kill().start();
      assertEquals(0, report(machine).surplusLanes());
    }
  }

  @Test
  void aLaneIsNotDeletedWhileItsColumnHasOnlyTwoWholeKeepers() {
    beginWithEveryLaneEverywhere();
    world.layOut(COLUMNS);
    region.forEach(Machine::kill);
    var away = column(1).subList(0, 2);
    region.stream().filter(machine -> !away.contains(machine)).forEach(Machine::start);
    // This one's copy is then sure to outlast the others' wait, and must not be counted on.
    world.runFor(ofSeconds(7));
    column(0).getLast().kill().start();
    world.runFor(ofSeconds(30));
    assertTrue(column(0).stream().allMatch(this::holdsBothLanes));
    assertFalse(holdsBothLanes(column(1).getLast()));

    away.getFirst().start();
    world.runUntil("it is deleted", () -> column(0).stream().noneMatch(this::holdsBothLanes));
  }

  @Test
  void norWhileItsHomeIsOutOfReach() {
    beginWithEveryLaneEverywhere();
    var heal = world.isolate(world.in(0));
    world.layOut(COLUMNS);
    region.forEach(machine -> machine.kill().start());
    world.runFor(ofSeconds(30));
    assertTrue(region.stream().allMatch(this::holdsBothLanes));

    heal.run();
    world.runUntil("it is deleted", () -> region.stream().noneMatch(this::holdsBothLanes));
  }

  @Test
  void norWhileAGatewayThatKnowsOfNoColumnsIsAttached() {
    beginWithEveryLaneEverywhere();
    var gateway = world.addGateway(region.getFirst().region);
    var viewer = world.view(world.topics, List.of(gateway));
    restartInColumns(region);
    world.runFor(ofSeconds(30));
    assertTrue(region.stream().allMatch(this::holdsBothLanes));
    world.settle();

    gateway.kill(false).start();
    world.runUntil("it is deleted", () -> region.stream().noneMatch(this::holdsBothLanes));
    world.settle();
    assertEquals(List.of(), viewer.resets);
  }

  @Test
  void aRegionGoesFromTwoColumnsToFourAndBackWithEveryTopicServedThroughout() {
    var two = new Layout(2, 100, 1, 8, 2);
    begin(Settings.of(1, 8).withLanes(4).with(two));
    var gateway = world.addGateway(region.getFirst().region);
    world.view(world.topics, List.of(gateway));
    region.forEach(machine -> world.view(world.topics, List.of(machine)));

    for (var layout : List.of(new Layout(2, 8, 1, 8, 2), two)) {
      for (var machine : region) {
        restart(List.of(machine), layout);
        world.runFor(ofSeconds(3)).settle();
      }
      world.runFor(ofSeconds(20)).settle();
      assertTrue(region.stream().allMatch(machine -> report(machine).surplusLanes() == 0));
      gateway.kill(false).start();
    }
    assertTrue(world.viewers.stream().allMatch(viewer -> viewer.resets.isEmpty()));
  }

  @Test
  void theLastThreeWholeKeepersAreNeitherStoppedNorRemoved() {
    begin(Settings.of(1, 10).with(COLUMNS).changingVoters());
    var keepers = column(1);

    keepers.getLast().kill();
    world.runFor(ofSeconds(1));
    assertEquals(Optional.empty(), keepers.getFirst().process.report().whyNeeded());
    assertTrue(remove(keepers.getFirst()).orElseThrow().contains("whole keepers"));

    keepers.get(3).kill();
    world.runFor(ofSeconds(1));
    assertTrue(keepers.getFirst().process.report().whyNeeded().orElseThrow().contains("column"));
    assertEquals(Optional.empty(), column(0).getFirst().process.report().whyNeeded());

    keepers.getLast().wipe().start();
    world.runUntil("it is whole", () -> !report(keepers.getFirst()).isNeeded());
    assertTrue(holdsItsLane(keepers.getLast()));
    keepers.get(3).start();
    world.settle().runFor(ofSeconds(3));
    world.runUntil(
        "it is removed",
        () -> {
          remove(keepers.getFirst());
          return region.getFirst().process.report().groups().stream()
              .noneMatch(group -> group.voters().contains(keepers.getFirst().id));
        });
    // It still runs, but is about to be switched off.
    assertTrue(remove(keepers.get(1)).orElseThrow().contains("whole keepers"));
  }

  /** The columns lose each other too, so that only a lane's own keepers know where it ends. */
  @Test
  void aRestoredHomeAsksTheKeepersOfEachLane() {
    begin(Settings.of(1, 32).withLanes(4).with(COLUMNS));
    assertARestoreIsNoticedInEveryLane(
        () -> {
          for (int a = 0; a < 4; a++) {
            for (int b = 0; b < a; b++) world.cut(column(a), column(b));
          }
        });
  }

  @Test
  void oneThatKnowsOfNoColumnsIsToldWhatTheKeepersHold() {
    begin(Settings.of(1, 32).withLanes(4).with(COLUMNS));
    assertARestoreIsNoticedInEveryLane(() -> world.layOut(new Layout(100, 100, 3, 100, 2)));
  }

  @Test
  void soIsOneThatReachesNoKeeperOfALane() {
    begin(Settings.of(1, 32).withLanes(4).with(COLUMNS));
    var lane = world.topology.lanes(world.in(0).getFirst().region).getFirst();
    var keepers = region.stream().filter(it -> it.process.lane(lane).isKept()).toList();

    assertARestoreIsNoticedInEveryLane(() -> world.cut(world.in(0), keepers));
  }

  private void assertARestoreIsNoticedInEveryLane(Runnable meanwhile) {
    var home = world.in(0).getFirst();
    var snapshot = home.snapshot();
    var lost = new LinkedHashMap<LaneId, Epoch>();
    for (var lane : world.topology.lanes(home.region)) {
      var outcome = world.publish(home, world.topicsOf(lane).getFirst());
      lost.put(lane, assertInstanceOf(Outcome.Stored.class, outcome).cursor().epoch());
    }
    world.runFor(ofSeconds(1)).judge.historyIsLost = true;
    home.cutPower().restoreBlocks(snapshot);
    meanwhile.run();
    world.runFor(ofSeconds(1));

    home.start();

    // The pullers would show the loss a moment later, when it may have acknowledged something.
    var first = new HashMap<LaneId, Epoch>();
    world.watchers.add(
        new Watcher() {
          @Override
          public void turned(Instance process) {
            for (var lane : process == home.process ? process.lanes : List.<Lane>of()) {
              if (lane.asOfNanos().isPresent())
                first.putIfAbsent(lane.id(), lane.committed().epoch());
            }
          }
        });
    world.runUntil("it leads", () -> first.keySet().containsAll(lost.keySet()));
    lost.forEach((lane, epoch) -> assertNotEquals(epoch, first.get(lane)));
  }

  private void begin(Settings settings) {
    world = World.running(settings, 1).runFor(ofSeconds(3));
    region = world.in(1);
  }

  private void beginWithEveryLaneEverywhere() {
    begin(Settings.of(1, 8));
    assertTrue(region.stream().allMatch(this::holdsBothLanes));
  }

  private void restartInColumns(List<Machine> machines) {
    restart(machines, COLUMNS);
  }

  private void restart(List<Machine> machines, Layout layout) {
    world.layOut(layout);
    for (var machine : machines) {
      var process = machine.process;
      world.runUntil("it can be spared", () -> process.report().whyNeeded().isEmpty());
      process.input(() -> process.replica.drain(process.nowNanos()));
      world.runUntil("it has drained", () -> process.replica.isDrained(process.nowNanos()));
      machine.kill().start();
      world.runUntil("it is back", () -> world.isWell(machine));
      world.runFor(ofMillis(500));
    }
  }

  private Optional<String> remove(Machine machine) {
    return region.stream()
        .filter(Machine::isUp)
        .flatMap(it -> it.process.change(new Change.Remove(machine.id)).stream())
        .toList()
        .stream()
        .findFirst();
  }

  private List<Machine> column(int number) {
    return region.stream()
        .filter(machine -> world.topology.presumedColumn(machine.id).number() == number)
        .toList();
  }

  private boolean holdsBothLanes(Machine machine) {
    return world.topology.lanes(world.in(0).getFirst().region).stream()
        .allMatch(lane -> machine.process.lane(lane).committed().position() > 0);
  }

  private boolean holdsItsLane(Machine machine) {
    var lane = world.topology.lanes().get(report(machine).column().number());
    return machine.process.lane(lane).committed().position() > 0;
  }

  private static ColumnReport report(Machine machine) {
    return machine.process.report().column();
  }

  private static List<String> files(Machine machine) {
    return List.copyOf(machine.disk.volume.copy().keySet());
  }
}
