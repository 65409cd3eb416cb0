package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import lantern.base.admission.Outcome;
import lantern.base.peer.Service;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Watcher;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** In a region with columns, a replica reads what its neighbours send once in each 10 ms. */
class RhythmTest {
  @AutoClose
  private final World world = World.running(Settings.of(5, 1).inColumns(), 1).runFor(ofSeconds(10));

  @Test
  void aBusyFollowerReadsAboutOnceABeat() {
    var follower = follower();
    var readAtNanos = new HashSet<Long>();
    int[] frames = {0};
    world.watchers.add(
        new Watcher() {
          @Override
          public void received(Machine from, Machine to, Service service, byte[] frame) {
            if (!to.equals(follower) || service == Service.GATEWAY) return;
            readAtNanos.add(world.time.nowNanos());
            frames[0]++;
          }
        });

    world.author.start(ofMillis(1).toNanos());
    world.runFor(ofSeconds(2));

    assertTrue(frames[0] > 400, frames[0] + " frames");
    assertTrue(readAtNanos.size() < 250, readAtNanos.size() + " reads");
  }

  /** A wake-up that was missed would leave a step to the next tick, up to 20 ms later. */
  @Test
  void aPublishWaitsForOneBeatToCommitAndOneForItsAnswer() {
    var follower = follower();
    for (int i = 0; i < 200; i++) {
      long startNanos = world.time.nowNanos();
      assertInstanceOf(Outcome.Stored.class, world.publish(follower, world.topics.getFirst()));
      long tookNanos = world.time.nowNanos() - startNanos;
      assertTrue(tookNanos < ofMillis(35).toNanos(), tookNanos + " ns");
      world.runFor(ofMillis(world.random.nextInt(30)));
    }
  }

  private Machine follower() {
    var lanes = world.topology.lanes(world.in(0).getFirst().region);
    return world.in(0).stream()
        .filter(machine -> lanes.stream().noneMatch(it -> world.leaders(it).contains(machine)))
        .findFirst()
        .orElseThrow();
  }
}
