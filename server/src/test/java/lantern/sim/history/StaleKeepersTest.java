package lantern.sim.history;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.List;
import lantern.base.cluster.Layout;
import lantern.base.topic.Epoch;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Keepers that missed a home's new epoch, and return while that home is unheard. */
class StaleKeepersTest {
  /** Two columns of four, in a region of eight. */
  private static final Layout COLUMNS = new Layout(8, 32, 1, 8, 2);

  @AutoClose private World world;
  private Runnable heal;

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3})
  void theyTakeNoClientsThoughTheyAreHalfOrMoreOfTheirColumn(int count) {
    world = World.running(Settings.of(1, 8).withLanes(2).with(COLUMNS), 1).runFor(ofSeconds(5));
    var home = world.in(0).getFirst();
    var far = world.in(1);
    world.topics.forEach(topic -> world.publish(home, topic));
    world.runFor(ofSeconds(1));
    var stale = far.stream().filter(it -> column(it) == 0).limit(count).toList();
    stale.forEach(Machine::kill);
    world.judge.historyIsLost = true;
    home.wipe().start();
    world.runFor(ofSeconds(20)).isolate(List.of(home));

    stale.forEach(Machine::start);
    world.runFor(ofSeconds(15));

    assertEquals(stale, far.stream().filter(it -> !it.process.isReady()).toList());
  }

  @Test
  void oneStaysOutWhileItCannotHearItsNeighbours() {
    var stale = returnStale(1).getLast();

    world.isolate(List.of(stale));

    for (int step = 0; step < 100; step++) {
      world.runFor(ofMillis(100));
      assertFalse(stale.process.isReady());
    }
  }

  @Test
  void andIsReadyOnceItHasHeardTheHome() {
    var stale = returnStale(1).getLast();

    heal.run();

    world.runUntil("it is ready", () -> stale.process.isReady());
    assertEquals(epochs(world.in(0).getFirst()), epochs(stale));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "2, 0", "2, 1", "3, 0", "3, 1"})
  void anEmptyFolderCopiesTheLaterEpoch(int seed, int replaced) {
    var far = returnStale(seed);

    far.get(replaced).kill().wipe().start();
    world.runFor(ofSeconds(15));

    assertEquals(epochs(world.in(0).getFirst()), epochs(far.get(replaced)));
  }

  @Test
  void evenIfTheNeighbourThatHasItIsPaused() {
    var far = returnStale(1);

    far.getFirst().process.pause();
    far.get(1).kill().wipe().start();
    world.runFor(ofSeconds(6));
    far.getFirst().process.resume();
    world.runFor(ofSeconds(15));

    assertEquals(epochs(world.in(0).getFirst()), epochs(far.get(1)));
  }

  /** Of a region of three, the last is stale, and has the longest copy. */
  private List<Machine> returnStale(int seed) {
    world = World.running(Settings.of(1, 3).withLanes(2), seed).runFor(ofSeconds(5));
    var home = world.in(0).getFirst();
    var far = world.in(1);
    for (int i = 0; i < 20; i++) world.topics.forEach(topic -> world.publish(home, topic));
    world.runFor(ofSeconds(30));
    far.getLast().kill();
    world.judge.historyIsLost = true;
    home.wipe().start();
    heal = world.runFor(ofSeconds(20)).isolate(List.of(home));
    far.getLast().start();
    world.runFor(ofSeconds(15));
    assertFalse(far.getLast().process.isReady());
    return far;
  }

  private List<Epoch> epochs(Machine machine) {
    var lanes = world.topology.lanes(world.in(0).getFirst().region);
    return lanes.stream().map(lane -> machine.logs.get(lane).last().epoch()).toList();
  }

  private static int column(Machine machine) {
    return machine.process.report().column().column().number();
  }
}
