package lantern.sim.consensus;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import lantern.base.admission.Draft;
import lantern.base.admission.Outcome;
import lantern.base.cluster.LaneId;
import lantern.base.peer.Service;
import lantern.sim.Machine;
import lantern.sim.Settings;
import lantern.sim.Watcher;
import lantern.sim.World;
import org.junit.jupiter.api.Test;

/** In a region of 16 or more, a leader sends to six followers, who pass its entries on. */
class ForwardingTest {
  private static final int EVENT_BYTES = 4000;
  private static final long DELAY_NANOS = MILLISECONDS.toNanos(200);
  private static final long LATE_NANOS = MILLISECONDS.toNanos(240);

  private record Copy(Machine from, Machine to) {}

  /** Each time that the latest event was sent. */
  private final List<Copy> copies = new ArrayList<>();

  private World world;
  private LaneId lane;
  private Machine leader;

  @Test
  void eachOfFortyGetsOneCopyAndTheLeaderSendsSix() {
    try (var _ = start(40)) {
      publish();
      assertEquals(6, sentToBy(leader).size());
      assertEquals(39, copies.size());
      assertEquals(39, copies.stream().map(Copy::to).distinct().count());
      for (var forwarder : forwarders()) assertTrue(sentToBy(forwarder).size() <= 6);
    }
  }

  @Test
  void aRegionOfFifteenIsSentToDirectly() {
    try (var _ = start(15)) {
      publish();
      assertEquals(14, sentToBy(leader).size());
      assertEquals(14, copies.size());
    }
  }

  @Test
  void frozenForwardersHoldUpAnEntryOnlyBrieflyAndCauseNoElection() {
    try (var _ = start(20)) {
      publish();
      long term = world.group(leader, lane).term();
      var frozen = forwarders();
      frozen.forEach(machine -> machine.process.pause());
      assertTrue(publish().toMillis() < 80);
      for (var machine : world.machines) {
        if (!frozen.contains(machine)) assertTrue(hasAll(machine), machine.toString());
      }

      world.runFor(ofSeconds(2));
      publish();
      assertEquals(6, sentToBy(leader).stream().filter(it -> !frozen.contains(it)).count());
      assertTrue(forwarders().stream().noneMatch(frozen::contains));
      assertEquals(term, world.group(leader, lane).term());
      frozen.forEach(machine -> machine.process.resume());
      world.settle();
    }
  }

  @Test
  void aFollowerThatItsForwarderCannotReachIsSentToDirectly() {
    try (var _ = start(16)) {
      publish();
      var passedOn = copies.stream().filter(it -> !it.from.equals(leader)).findAny().orElseThrow();
      world.cut(List.of(passedOn.from), List.of(passedOn.to));
      publish();
      world.runFor(ofMillis(150));
      assertTrue(hasAll(passedOn.to));
      for (int i = 0; i < 100; i++) {
        publish();
        assertTrue(hasAll(passedOn.to));
      }
    }
  }

  @Test
  void aFollowerWithASlowDiskIsNotAForwarder() {
    try (var _ = start(16)) {
      publish();
      var slow = forwarders().iterator().next();
      slow.syncNanos = MILLISECONDS.toNanos(80);
      for (int i = 0; i < 3; i++) publish();
      world.runFor(ofSeconds(1));
      for (int i = 0; i < 30; i++) {
        publish();
        assertFalse(forwarders().contains(slow));
      }
    }
  }

  /** As in a storm, when the leader can least afford to send to everyone. */
  @Test
  void whenAllFollowersKeepPausingTheLeaderStillSendsFewCopies() {
    try (var _ = start(40)) {
      for (var machine : world.machines) if (!machine.equals(leader)) keepPausing(machine);
      int fromLeader = 0;
      long[] tookMillis = new long[200];
      for (int i = 0; i < tookMillis.length; i++) {
        tookMillis[i] = publish().toMillis();
        fromLeader += sentToBy(leader).size();
      }
      Arrays.sort(tookMillis);
      assertTrue(tookMillis[tookMillis.length * 9 / 10] < 10);
      assertTrue(fromLeader < 10 * tookMillis.length, fromLeader + " copies");
    }
  }

  /** More copies would only make it later. */
  @Test
  void aLeaderThatIsLateItselfStillSendsFewCopies() {
    try (var _ = start(40)) {
      for (var machine : world.machines) {
        if (!machine.equals(leader)) world.wires.path(leader, machine).extraNanos = LATE_NANOS;
      }
      publish(); // One late entry looks just like six frozen forwarders.
      for (int i = 0; i < 30; i++) {
        publish();
        assertTrue(sentToBy(leader).size() <= 12, sentToBy(leader).size() + " copies of " + i);
      }
    }
  }

  @Test
  void theFewThatNeverPauseAreNotGivenEveryLane() {
    try (var _ = start(Settings.of(40).withLanes(8))) {
      var steady = world.machines.subList(20, 24);
      for (var machine : world.machines) if (!steady.contains(machine)) keepPausing(machine);
      world.runFor(ofSeconds(20));
      var senders = new ArrayList<Machine>();
      for (var each : world.topology.lanes()) {
        lane = each;
        leader = world.leaders(lane).getFirst();
        publish();
        senders.addAll(forwarders());
        senders.add(leader);
      }
      for (var machine : world.machines) {
        int lanes = Collections.frequency(senders, machine);
        assertTrue(lanes <= 3, machine + " sends " + lanes);
      }
    }
  }

  /** For 20 to 80 ms, about twice a second. */
  private void keepPausing(Machine machine) {
    long pauseNanos = MILLISECONDS.toNanos(world.random.nextInt(20, 80));
    world.time.after(
        MILLISECONDS.toNanos(world.random.nextInt(1000)),
        () -> {
          machine.process.pause();
          world.time.after(pauseNanos, machine.process::resume);
          world.time.after(pauseNanos, () -> keepPausing(machine));
        });
  }

  /** The judge holds every turn's claim of lag against the truth. */
  @Test
  void lagIncludesTheTimeOnBothLinks() {
    try (var _ = start(16)) {
      publish();
      var passedOn = copies.stream().filter(it -> !it.from.equals(leader)).toList();
      var beforeForwarder = passedOn.getFirst();
      var afterForwarder = passedOn.getLast();
      world.author.start(MILLISECONDS.toNanos(5));
      world.runFor(ofSeconds(1));

      // The direct links too, or the leader would overtake what is on its way.
      delay(leader, beforeForwarder.from, beforeForwarder.to, afterForwarder.to);
      delay(afterForwarder.from, afterForwarder.to);
      world.runFor(ofSeconds(1));

      for (var slow : List.of(beforeForwarder.to, afterForwarder.to)) {
        long asOfNanos = slow.process.lane(lane).asOfNanos().orElseThrow();
        assertTrue(slow.nowNanos() - asOfNanos >= DELAY_NANOS);
      }
    }
  }

  private void delay(Machine from, Machine... to) {
    for (var each : to) world.wires.path(from, each).extraNanos = DELAY_NANOS;
  }

  private World start(int replicas) {
    return start(Settings.of(replicas).withLanes(1));
  }

  private World start(Settings settings) {
    world = World.running(settings, 1).runFor(ofSeconds(5));
    lane = world.topology.lanes().getFirst();
    leader = world.leaders(lane).getFirst();
    world.watchers.add(
        new Watcher() {
          @Override
          public void sent(Machine from, Machine to, Service service, byte[] frame, boolean gone) {
            if (service == Service.CONTROL && frame.length > EVENT_BYTES)
              copies.add(new Copy(from, to));
          }
        });
    return world;
  }

  /** Returns how long the answer took, and runs on for 100 ms after it. */
  private Duration publish() {
    copies.clear();
    byte[] data = new byte[EVENT_BYTES];
    world.random.nextBytes(data);
    long startNanos = world.time.nowNanos();
    var draft = new Draft(world.topicsOf(lane).getFirst(), data, null, OptionalLong.empty());
    assertInstanceOf(Outcome.Stored.class, world.publish(leader, List.of(draft)).getFirst());
    var took = Duration.ofNanos(world.time.nowNanos() - startNanos);
    world.runFor(ofMillis(100));
    return took;
  }

  private boolean hasAll(Machine machine) {
    var topic = world.topics.getFirst();
    return machine.process.topics.head(topic).orElseThrow().seq() == world.judge.head(topic);
  }

  private List<Machine> sentToBy(Machine sender) {
    return copies.stream().filter(it -> it.from.equals(sender)).map(Copy::to).toList();
  }

  private Set<Machine> forwarders() {
    return copies.stream()
        .map(Copy::from)
        .filter(it -> !it.equals(leader))
        .collect(Collectors.toSet());
  }
}
