package lantern.sim;

import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import lantern.base.cluster.Layout;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keepers that missed a home's new epoch, and return while that home is unheard. */
class StaleKeepersTest {
  /** Two columns of four, in a region of eight. */
  private static final Layout COLUMNS = new Layout(8, 32, 1, 8, 2);

  @AutoClose private World world;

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

  private static int column(Machine machine) {
    return machine.process.report().column().column().number();
  }
}
