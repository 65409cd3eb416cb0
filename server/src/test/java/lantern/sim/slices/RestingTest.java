package lantern.sim.slices;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import lantern.base.topic.Topic;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.World;
import lantern.slices.consume.Upstream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A busy replica takes other columns' slices once a beat. */
class RestingTest {
  private static final long BEAT_NANOS = ofMillis(10).toNanos();

  @AutoClose private final World world = World.running(Settings.of(1, 2).inColumns(), 1);
  private final Machine machine = world.in(1).getFirst();
  private final Upstream upstream = machine.process.upstream();

  RestingTest() {
    world.view(world.topics, List.of(machine));
    world.settle().author.start(700_000);
    world.runFor(ofSeconds(1));
  }

  @Test
  void itRestsWhileSlicesComeButNeverPastTheBeat() {
    int restingMillis = 0;
    for (int i = 0; i < 1000; i++) {
      world.runFor(ofMillis(1));
      assertTrue(upstream.readAtNanos() <= machine.process.nowNanos() + BEAT_NANOS);
      if (isResting()) restingMillis++;
    }
    assertTrue(restingMillis > 100, "it rested for " + restingMillis + " ms");

    world.author.stop();
    world.settle().runFor(ofSeconds(1));
    assertEquals(Long.MIN_VALUE, upstream.readAtNanos());
  }

  @Test
  void butNotWhileAClientWaitsForAHead() {
    var fresh =
        IntStream.range(0, 100).mapToObj(i -> Topic.parse("lisbon/fresh/" + i).orElseThrow());
    for (var topic : fresh.filter(upstream::takes).toList()) {
      world.time.run(ofSeconds(1).toNanos(), this::isResting);
      long restEndsNanos = upstream.readAtNanos();
      var isAnswered = new AtomicBoolean();
      upstream.fetch(topic, () -> isAnswered.set(true));
      world.time.run(
          2 * BEAT_NANOS, () -> isAnswered.get() || upstream.readAtNanos() > restEndsNanos);
      assertTrue(isAnswered.get(), "it is answered before the next rest");
    }
  }

  private boolean isResting() {
    return upstream.readAtNanos() > machine.process.nowNanos();
  }
}
