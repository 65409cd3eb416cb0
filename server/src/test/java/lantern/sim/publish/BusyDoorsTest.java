package lantern.sim.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static lantern.sim.routing.RoutingTest.assertBelow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import lantern.KnownBug;
import lantern.base.admission.AdmissionController;
import lantern.base.admission.Draft;
import lantern.base.admission.InFlight;
import lantern.base.admission.Outcome;
import lantern.base.topic.Topic;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SharedCap;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Three replicas whose networks are nearly full, each behind its own door. */
class BusyDoorsTest {
  private static final int HOST_BYTES_PER_SECOND = 3_000_000;
  private static final int EVENT_BYTES = 3000;

  @AutoClose private final World world = World.running(Settings.of(3).withLanes(8), 1);
  private final List<AdmissionController> doors =
      world.machines.stream().map(this::doorOf).toList();

  @Test
  @KnownBug("doubled-load-queues-for-seconds")
  void aLoadThatDoublesPastTheCapacityIsAnsweredWithinASecond() {
    var load = new Load("team", doors, 10);
    load.eventsPerSecond = 700;
    world.runFor(ofSeconds(20));
    assertEquals(0, load.refusedPercent());
    assertBelow(300, load.medianMillis());

    load.eventsPerSecond = 1400;
    world.runFor(ofSeconds(4));
    load.forget();
    world.runFor(ofSeconds(15));

    assertBelow(1000, load.medianMillis());
  }

  @Test
  @KnownBug("one-door-takes-every-refusal")
  void afterItsBurstASmallProjectIsRefusedLessThanALargeOne() {
    var small = new Load("small", doors.subList(0, 1), 2);
    var large = new Load("large", doors.subList(1, 3), 10);
    small.eventsPerSecond = 300;
    large.eventsPerSecond = 425;
    world.runFor(ofSeconds(20));

    small.eventsPerSecond = 3300;
    large.eventsPerSecond = 1100;
    world.runFor(ofSeconds(2));
    small.eventsPerSecond = 300;
    world.runFor(ofSeconds(2));
    small.forget();
    large.forget();
    world.runFor(ofSeconds(9));

    assertTrue(
        small.refusedPercent() <= large.refusedPercent(),
        small.refusedPercent() + "% were refused, against " + large.refusedPercent() + "%");
  }

  private AdmissionController doorOf(Machine machine) {
    var door = doorOfACappedHost(world, machine, HOST_BYTES_PER_SECOND);
    keepTurning(door);
    return door;
  }

  static AdmissionController doorOfACappedHost(World world, Machine machine, int bytesPerSecond) {
    var others = world.machines.stream().filter(it -> !it.equals(machine)).toList();
    SharedCap.cap(world, List.of(machine), others, bytesPerSecond);
    return new AdmissionController(
        (drafts, _, answer) -> world.author.publish(machine, drafts, answer),
        new InFlight(32 << 20),
        machine.region,
        world.time::nowNanos);
  }

  private void keepTurning(AdmissionController door) {
    door.turn(world.time.nowNanos());
    world.time.after(ofMillis(2).toNanos(), () -> keepTurning(door));
  }

  /** One project's arrays, which do not wait for answers. */
  private final class Load {
    int eventsPerSecond = 100;

    private final String project;
    private final List<AdmissionController> entries;
    private final int array;
    private final List<Long> storedMillis = new ArrayList<>();
    private int refused;

    Load(String project, List<AdmissionController> entries, int array) {
      this.project = project;
      this.entries = entries;
      this.array = array;
      send();
    }

    void forget() {
      storedMillis.clear();
      refused = 0;
    }

    int refusedPercent() {
      return 100 * refused / (refused + storedMillis.size());
    }

    long medianMillis() {
      return storedMillis.stream().sorted().toList().get(storedMillis.size() / 2);
    }

    private void send() {
      long sentNanos = world.time.nowNanos();
      world
          .any(entries)
          .publish(
              Stream.generate(this::draft).limit(array).toList(),
              sentNanos,
              outcomes -> note(outcomes, sentNanos));
      world.time.after(1_000_000_000L * array / eventsPerSecond, this::send);
    }

    private Draft draft() {
      var topic = Topic.parse("lisbon/" + project + "/" + world.random.nextInt(64)).orElseThrow();
      return world.author.noise(topic, EVENT_BYTES);
    }

    private void note(List<Outcome> outcomes, long sentNanos) {
      if (outcomes.stream().allMatch(Outcome.Stored.class::isInstance))
        storedMillis.add((world.time.nowNanos() - sentNanos) / 1_000_000);
      else refused++;
    }
  }
}
