package lantern.sim.publish;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import lantern.base.admission.AdmissionController;
import lantern.base.admission.Draft;
import lantern.base.admission.InFlight;
import lantern.base.admission.Outcome;
import lantern.base.topic.Topic;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.SlowHost;
import lantern.sim.World;

/** Each lane and door has the load of a full region of 40, in events that do not compress. */
final class Hiccup implements AutoCloseable {
  private static final int DOORS = 20;
  private static final int EVENTS_PER_SECOND = 2400;
  private static final Duration USUAL_WAIT = ofMillis(15);

  private final World world = World.running(Settings.of(5).withLanes(4), 1);
  private final List<AdmissionController> doors = new ArrayList<>();
  private Duration wait = USUAL_WAIT;
  private int failed;

  void assertAllAreStored(int afterSeconds, int waitMillis, int forMillis) {
    world.runFor(ofSeconds(5));
    for (int i = 0; i < DOORS; i++) doors.add(doorOf(world.machines.get(i % 5)));
    turnDoors();
    offer();
    for (var machine : world.machines) SlowHost.begin(machine, () -> wait.toNanos());
    world.runFor(ofSeconds(afterSeconds));

    wait = ofMillis(waitMillis);
    world.runFor(ofMillis(forMillis));
    wait = USUAL_WAIT;
    world.runFor(ofSeconds(4));

    assertEquals(0, failed);
  }

  private AdmissionController doorOf(Machine machine) {
    return new AdmissionController(
        (drafts, _, answer) -> world.author.publish(machine, drafts, answer),
        new InFlight(32 << 20),
        machine.region,
        world.time::nowNanos);
  }

  private void turnDoors() {
    doors.forEach(door -> door.turn(world.time.nowNanos()));
    world.time.after(MILLISECONDS.toNanos(2), this::turnDoors);
  }

  private void offer() {
    String name = world.machines.getFirst().region + "/acme/" + world.random.nextInt(256);
    byte[] data = new byte[4000];
    world.random.nextBytes(data);
    var draft = new Draft(Topic.parse(name).orElseThrow(), data, null, OptionalLong.empty());
    world.any(doors).publish(List.of(draft), world.time.nowNanos(), this::count);
    world.time.after(
        (long) (1e9 / EVENTS_PER_SECOND * world.random.nextExponential()), this::offer);
  }

  private void count(List<Outcome> outcomes) {
    if (!(outcomes.getFirst() instanceof Outcome.Stored)) failed++;
  }

  @Override
  public void close() {
    world.close();
  }
}
