package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import lantern.base.admission.Outcome;
import lantern.base.peer.Service;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Watcher;
import lantern.sim.World;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** In a region with columns, what neighbours send waits for the beat, unless a publish would. */
class RhythmTest {
  @AutoClose
  private final World world = World.running(Settings.of(5, 1).inColumns(), 1).runFor(ofSeconds(10));

  @Test
  void aFollowerReadsAboutOnceABeatWhileOnlyAnotherHomeIsBusy() {
    int reads = readsInTwoSeconds(1);
    assertTrue(reads > 100 && reads < 250, reads + " reads");
  }

  @Test
  void aFollowerOfAnIdleHomeLeavesItsSocketsAloneUntilTheBeat() {
    var follower = follower();
    long longestNanos = 0;
    for (int i = 0; i < 200; i++) {
      long restNanos = follower.process.replica.readAtNanos() - follower.nowNanos();
      longestNanos = Math.max(longestNanos, restNanos);
      world.runFor(ofMillis(1));
    }
    assertTrue(longestNanos > ofMillis(8).toNanos(), longestNanos + " ns");
    assertTrue(longestNanos <= ofMillis(10).toNanos(), longestNanos + " ns");
  }

  @Test
  void aFollowerReadsAtMostEveryTwoMillisWhileItsOwnHomeIsBusy() {
    int reads = readsInTwoSeconds(0);
    assertTrue(reads > 400 && reads <= 1000, reads + " reads");
  }

  @Test
  void aRegionThatIsShortOfTimeReadsOnceInTenMillisUntilItHasTimeAgain() {
    world.in(0).forEach(it -> it.beBusyInSpells(ofSeconds(4)));
    world.runFor(ofSeconds(2));
    int reads = readsInTwoSeconds(0);
    assertTrue(reads > 100 && reads <= 300, reads + " reads");
    world.runFor(ofSeconds(1));
    reads = readsInTwoSeconds(0);
    assertTrue(reads > 400, reads + " reads");
  }

  @Test
  void slicesWaitInTheSocketsUntilTheBeatAndNoLonger() {
    var taker = follower();
    world.view(world.topics, List.of(taker));
    world.author.start(ofMillis(1).toNanos());
    world.runFor(ofSeconds(2));
    long longestNanos = 0;
    for (int i = 0; i < 200; i++) {
      long atNanos = Math.max(taker.process.upstream().readAtNanos(), taker.nowNanos());
      longestNanos = Math.max(longestNanos, atNanos - taker.nowNanos());
      world.runFor(ofMillis(1));
    }
    assertTrue(longestNanos > ofMillis(8).toNanos(), longestNanos + " ns");
    assertTrue(longestNanos <= ofMillis(10).toNanos(), longestNanos + " ns");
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

  @Test
  void aPublishToABusyLaneWaitsForNoBeat() {
    var follower = follower();
    long startNanos = world.time.nowNanos();
    for (int i = 0; i < 200; i++) {
      assertInstanceOf(Outcome.Stored.class, world.publish(follower, world.topics.getFirst()));
    }
    long meanNanos = (world.time.nowNanos() - startNanos) / 200;
    assertTrue(meanNanos < ofMillis(9).toNanos(), meanNanos + " ns");
  }

  /** Those of the large region's follower that reads most. */
  private int readsInTwoSeconds(int busyRegion) {
    var readAtNanos = new HashMap<Machine, Set<Long>>();
    followers().forEach(it -> readAtNanos.put(it, new HashSet<>()));
    world.watchers.add(
        new Watcher() {
          @Override
          public void received(Machine from, Machine to, Service service, byte[] frame) {
            if (service != Service.GATEWAY && readAtNanos.get(to) instanceof Set<Long> times)
              times.add(world.time.nowNanos());
          }
        });
    var door = world.in(busyRegion).getFirst();
    var topics = world.topics.stream().filter(it -> it.home().equals(door.region)).toList();
    for (int i = 0; i < 2000; i++) {
      world.author.publish(door, List.of(world.author.draft(world.any(topics))), _ -> {});
      world.runFor(ofMillis(1));
    }
    return readAtNanos.values().stream().mapToInt(Set::size).max().orElseThrow();
  }

  private Machine follower() {
    return followers().getFirst();
  }

  private List<Machine> followers() {
    var lanes = world.topology.lanes(world.in(0).getFirst().region);
    return world.in(0).stream()
        .filter(machine -> lanes.stream().noneMatch(it -> world.leaders(it).contains(machine)))
        .toList();
  }
}
