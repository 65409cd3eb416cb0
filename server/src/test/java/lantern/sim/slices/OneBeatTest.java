package lantern.sim.slices;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import lantern.base.log.Lane;
import lantern.sim.Instance;
import lantern.sim.Settings;
import lantern.sim.Watcher;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A replica that three other homes feed, each at a pace of its own. */
class OneBeatTest implements Watcher {
  @AutoClose private final World world = World.running(Settings.of(1, 1, 1, 1).withLanes(4), 1);

  private final Instance replica = world.in(0).getFirst().process;
  private final List<Lane> foreign = replica.lanes.subList(4, 16);
  private int rounds;
  private boolean wasApplying;
  private boolean wasWaiting;
  private long waitingSinceNanos;
  private long longestWaitNanos;

  @Test
  void aBusyReplicaAppliesOnceABeatAndLeavesNoEntryForLonger() {
    world.runFor(ofSeconds(3));
    world.watchers.add(this);
    world.author.start(700_000);
    world.runFor(ofSeconds(3));

    assertTrue(rounds > 100 && rounds <= 601, rounds + " rounds");
    assertTrue(longestWaitNanos < 5_300_000, "an entry waited " + longestWaitNanos + " ns");
  }

  /** Nothing is published here, so little else would bring a turn. */
  @Test
  void anEntryThatMissesARoundBringsTheNextByItself() {
    world.runFor(ofSeconds(3));
    world.watchers.add(this);
    for (int i = 0; i < 1000; i++) {
      var lane = world.any(foreign).id();
      var draft = world.author.draft(world.topicsOf(lane).getFirst());
      world.author.publish(world.in(lane.home()).getFirst(), List.of(draft), _ -> {});
      world.runFor(ofMillis(world.random.nextInt(20)));
    }

    assertTrue(longestWaitNanos > 1_000_000, "no entry missed a round");
    assertTrue(longestWaitNanos < 5_300_000, "an entry waited " + longestWaitNanos + " ns");
  }

  @Override
  public void turned(Instance process) {
    if (!process.equals(replica)) return;
    boolean isApplying = foreign.stream().anyMatch(lane -> lane.index().isApplying());
    boolean isNewRound = isApplying && !wasApplying;
    if (isNewRound) rounds++;
    wasApplying = isApplying;

    if (!wasWaiting) waitingSinceNanos = process.nowNanos();
    longestWaitNanos = Math.max(longestWaitNanos, process.nowNanos() - waitingSinceNanos);
    if (isNewRound) waitingSinceNanos = process.nowNanos();
    wasWaiting = foreign.stream().anyMatch(OneBeatTest::waits);
  }

  private static boolean waits(Lane lane) {
    return !lane.index().isApplying()
        && lane.index().appliedThrough() < lane.log().committedThrough();
  }
}
